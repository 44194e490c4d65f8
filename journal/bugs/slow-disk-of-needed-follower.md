# A slow disk at a needed follower stopped the round

- **Found by:** a model tester, and `workloads/site_lost_and_slow_disk.toml`.
- **How it showed:** With one of four coordinators down, syncs of 1.5 s at another left the round open for good, and no bank got an answer.
- **Cause:** A write takes two syncs, so every commit outlasted the fixed timeout of 3 s. Each tick then counted as an outage, in which round time stands still. Appends timed out too, and were sent again.
- **Fix:** [Measured timeouts](../raft-timers.md).
- **Test:** `impaired_nodes::entries_commit_although_a_needed_follower_is_slower_than_the_commit_timeout`. The workload takes too long for the suite.
