# One dead upload raised `round_stalled`

- **Symptom:** At full size, one bank that died during its upload raised the alarm, and the cluster was still in `alarm` two rounds later.
- **Cause:** The wait for a body counted as time without progress, and at that size it exceeded the alarm's 10 s.
- **Fix:** A [lease](../body-leases.md) ends such a wait by itself, so the alarm ignores waits for banks.
- **Test:** `crates/proofgate-core/tests/scenarios/leases.rs` asserts that the leader raises no alarm.
