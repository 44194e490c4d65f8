# A suspension counted as proving time

**Found by:** a model tester.

**Symptom:** A bank was suspended for 14 s during `submit`. In the next three rounds of 20 s, `training_seconds` was 0 from the start.

**Cause:** The advice uses the slowest of the last three preparations, which were timed by the clock alone.

**Fix:** The time is added up in steps of 250 ms, and a late step counts as 1 s at most, as for uploads. The rate of downloads had the same mistake, and is measured in the same way.

**Cost:** A timer every 250 ms while the bank downloads, proves and saves.

**Test:** `timing::tests::running_time_includes_slow_work_and_excludes_a_suspension`.

## Open

A disk that stalls while the submission is saved still counts in full, because one sample cannot tell a stall from a slow disk. Only submissions replace samples, so a bank that skips every round without training time keeps that advice until `timings.json` is deleted. `known_issue_one_stalled_write_leaves_time_to_train` shows it.
