# Stalled handshakes delayed every bank's connection by 2 s or more

- **Found by** a reading of the journal, and of the accept loop.
- **Symptom.** With 4,500 stalled sockets, a bank's call took 1.7 s. A client that closed one of its own sockets every 50 ms kept all others for 10 s.
- **Cause.** At the limit of pending handshakes, each kept its slot for 2 s. Even that timeout applied only once no slot had become free for 100 ms.
- **Fix.** The table is saturated while it is full and at most a hundredth of it succeeds in 100 ms, which takes certificates. A handshake then has 250 ms. Half of the slots may be kept for 2 s, for distant banks, and a further
  quarter for addresses from which a handshake has succeeded. So at least a quarter turns over quickly, whatever the number of addresses.
- **Failed attempt.** The short timeout only for an address with over a sixteenth of the slots. A flood from more than 16 addresses still cost 2 s. That limit remains beside the new one.
- **Rejected.** Closing the sockets that have sent nothing: a `ClientHello` needs no key. The short timeout for all: no bank with a longer round trip could connect. Saturation whenever the table is full: an honest burst would lose handshakes that are only queued.
- **Tests.** `handshake_flood`, and `authenticated_address_gets_the_longer_timeout_during_a_flood`. With many addresses, some socket must close within 2 s, and not the first, since any half may stay.
- **Cost.** During a flood, a bank with a round trip of over 250 ms needs several attempts, unless its address has connected since the node's start. A new connection still waits behind the flood in the kernel's queue, for about 0.3 s per
  half table of sockets: 2,048 with the limit on open files of the systemd unit.
