# An eviction applied a lowered retention early

- **Found by:** a model tester, with real processes.
- **How it showed:** `retained_rounds` was lowered from 12 to 2 in a paused cluster. An eviction then dropped 6 of 8 listed rounds without naming them, and a rollback to one failed.
- **Cause:** The restored state used the latest setting. A running cluster applies it only when a round ends. `merge_announcements` had the same mistake.
- **Fix:** Both use the highest setting since the announcement of the last ended round. No signed statement says under which of those the round ended, and a higher limit keeps only what a member still holds. A restart that release 0.5 has signed still verifies, since a higher limit drops nothing of it.
- **Test:** `eviction_keeps_the_rounds_that_a_lower_retention_has_yet_to_expire`.
- **Cost:** None.
