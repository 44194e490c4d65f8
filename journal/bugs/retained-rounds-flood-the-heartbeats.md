# A long retention filled the links with heartbeats

**Found by:** a model tester.

**Symptom:** After 700 retained rounds, a round of 64 parameters stalled for over 30 s on links of 4 Mbit/s.

**Cause:** Each heartbeat's answer listed the files of all retained rounds, about 240 bytes per round.

**Fix:** It lists the newest 12. An ingest node asks the leader about any other.

**Test:** `heartbeat_answer_does_not_grow_with_the_retained_rounds` in `crates/proofgate/tests/faults/slow_delivery.rs`.

**Cost:** One call to the leader for each download of an older file from an ingest node.
