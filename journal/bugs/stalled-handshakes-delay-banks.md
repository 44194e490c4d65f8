# Stalled handshakes delayed every bank's connection by up to 2 s

- **Found by** a reading of the journal.
- **Symptom.** With 4,500 stalled sockets, a bank's call took 1.7 s.
- **Cause.** At the limit of pending handshakes, each kept its slot for 2 s.
- **Fix.** At that limit, an address with over a sixteenth of the slots keeps each for 250 ms. A flood from more than 16 addresses still costs 2 s, since a client is identified only by its handshake.
- **Test.** `stalled_handshakes_of_one_address_are_closed_before_the_usual_timeout`.
- **Still open.** Over 16 addresses look like as many distant banks, whose handshakes need more than 250 ms. Closing only the sockets that have sent nothing would not help, since a
  `ClientHello` needs no key. `known_issue_stalled_handshakes_of_many_addresses_are_closed_early` shows it.
