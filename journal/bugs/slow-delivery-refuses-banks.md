# A slow delivery of the model made honest banks late

**Found by:** a model tester.

**Symptom:** 100 banks downloaded 8 MB from seven nodes of 50 Mbit/s, in a round of 24 s. 65 to 79 of them were refused as `late`, without an extension or an alarm.

**Cause:** Only queued headers and handshakes counted as an overload. No heartbeat reported downloads.

**Fix:** Heartbeats list the downloading banks, and the leader [gives them their wait back](../service-waits.md#the-delivery). After a download of 1 s or more, a bank reads the deadline again.

**Test:** `crates/proofgate-core/tests/scenarios/slow_delivery.rs`, and `slow_delivery_extends_the_deadline_and_its_banks_learn_that` in `crates/proofgate/tests/faults/slow_delivery.rs`. The tester's workload had all 100 banks on four cores, with an extension of 17.6 s.

**Cost:** A tick has a new cause, which release 0.5 cannot read. A quarter of the roster on slow links, or one delayed bank that never submits, extends the deadline by up to one duration.
