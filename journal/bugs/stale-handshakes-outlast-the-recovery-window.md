# Banks waited 15 s in handshakes with a host that had restarted

**Found by:** a model tester.

**Symptom:** All coordinators hung, lost power and restarted within 6 s. Four on-time banks were `late`.

**Cause:** The kernel had acknowledged the ClientHello, so the bank started no other handshake. It had nothing left to send, so no reset reached it.

**Fix:** TCP keepalives probe the socket every second until the handshake ends.

**Test:** `socket_is_probed_within_the_recovery_window_only_during_its_handshake` in `crates/proofgate-transport/src/dial.rs`. It checks the socket's options, since dropping packets needs root.

**Cost:** One empty segment per second of a queued handshake. A proxy or a load balancer that terminates TCP answers the probes itself, so there the wait remains: up to 7 s behind a CONNECT proxy, and 15 s behind a load balancer, by reading.
