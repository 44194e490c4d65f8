# A silent coordinator hid the early end of a round for 17 s

**Found by:** a model tester.

**Symptom:** With `early_close` and rounds of 15 s, a bank whose coordinator fell silent missed the whole next round.

**Cause:** One poll lasted until the deadline, and only its end started a hedge.

**Fix:** A poll before the deadline lasts an eighth of the remaining time, or 1 s per 100 banks if that is longer. The last one still outlasts the deadline.

**Test:** `silent_coordinator_is_left_long_before_the_deadline` in `crates/proofgate-client/tests/client/failover.rs`.

**Cost:** Up to about 200 further polls per second and task. From 1,700 banks on, the wait is as long as before.
