# `client_certificate_expiring` named a bank that had renewed

- **Found by:** a model tester.
- **How it showed:** Coordinators that the bank no longer called kept the old date for 7 days. A bank that stayed connected into the warning period was not named.
- **Cause:** Each node knew only its own connections, and recorded a certificate only if it was about to expire at the handshake.
- **Fix:** A node records every client's latest certificate. While one is about to expire, it asks the members every 5 s whether that client has connected since with a renewed one (`ListRenewedClients`).
- **Not taken:** Merging at the leader. Heartbeats go out ten times a second, and all banks' certificates may expire together.
- **Test:** `setup::expiry_alarm_ends_with_the_renewal`, which was an expected failure.
- **Cost:** One call per member every 5 s while the alarm is raised. A hacked member can end the alarm; the bank still warns in its own log.
