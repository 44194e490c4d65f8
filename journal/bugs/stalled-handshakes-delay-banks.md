# Stalled handshakes delayed every bank's connection by up to 2 s

- **Found by** a reading of the journal.
- **Symptom.** With 4,500 stalled sockets, a bank's call took 1.7 s.
- **Cause.** At the limit of pending handshakes, each kept its slot for 2 s.
- **Fix.** At that limit, an address with over a sixteenth of the slots keeps each for 250 ms. A flood from more than 16 addresses still costs 2 s, since a client is identified only by its handshake.
- **Test.** `stalled_handshakes_of_one_address_are_closed_before_the_usual_timeout`.
