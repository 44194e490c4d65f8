# Open connections outlived the removal of their authority

- **Found by** a reading of the journal.
- **Symptom.** After a rotation, a certificate of the old authority kept its connection until it expired.
- **Cause.** A certificate was verified only in the handshake.
- **Fix.** A node reads its `ca.crt` every 2 s, and verifies the peer of each open connection again when that has changed.
- **Test.** `open_connection_closes_once_the_authority_of_its_peer_is_removed`.
- **Cost.** The last step of a rotation interrupts the calls on connections that precede the renewal; callers retry.
