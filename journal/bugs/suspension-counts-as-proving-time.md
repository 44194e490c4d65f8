# A suspension counted as proving time

**Found by:** a model tester.

**Symptom:** A bank was suspended for 14 s during `submit`. In the next three rounds of 20 s, `training_seconds` was 0 from the start.

**Cause:** The advice uses the slowest of the last three preparations, which were timed by the clock alone.

**Fix:** The time is added up in steps of 250 ms, and a late step counts as 1 s at most, as for uploads. The rate of downloads had the same mistake, and is measured in the same way.

**Cost:** A timer every 250 ms while the bank downloads, proves and saves.

**Test:** `timing::tests::running_time_includes_slow_work_and_excludes_a_suspension`.

## A stalled disk

A disk that stalled while the submission was saved still counted in full. Only submissions replace samples, so a bank that skipped every round without training time kept that advice for good.

**Fix:** measured times take more than half of a round only if they are from the last three rounds, and a preparation only if a second one confirms it. One upload suffices, since its time excludes outages.

**Rejected:** deleting old samples. A slow bank that joins once a day would start from the default estimate each time, whereas a capped sample still gives it half of the round. Ages are counted in rounds, so a paused cluster expires nothing.

**Cost:** a host that needs more than a third of a round to prove learns that from its second submission, and can be late twice.

**Tests:** `one_stalled_write_leaves_time_to_train` and `slow_submissions_count_in_full_until_the_bank_has_skipped_rounds` in `timing.rs`.
