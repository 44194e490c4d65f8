# An upgrade added a wait to a round that had ended

- **Found by:** a model tester.
- **How it showed:** After the upgrade from 0.3, `status --round` said that the last round had closed in 19 ms, and had waited 1.5 s for a leader.
- **Cause:** Release 0.3 stores a commit index only with the next entry. The replay so stopped in the closed round until a leader was elected, and that time replaced the round's waits.
- **Fix:** No wait is recorded for a round whose summary is in the history.
- **Rejected:** Recording nothing until the log has caught up. A restart during a closed round would then be missing from its waits.
- **Test:** `recorded_outcomes::replay_adds_no_wait_to_a_round_that_has_ended`.
- **Cost:** One lookup in the history per sample, which was not timed.
