# A volume that had missed an eviction was not read, even as the only copy

- **Found by:** a model tester, with real processes. It was a regression of the [fix for old volumes](restart-after-lost-disks.md).
- **How it showed:** Two of three volumes were not mounted during a restart. All three current data directories were then lost, and the two volumes came back. The export had no model, and the restart failed with "no member holds every certificate".
- **Cause:** A log from before the order record's epoch must not vote, and was set aside for every purpose. Without it, nothing names the blobs beside it.
- **Fix:** A suspended member with an empty state replays the latest such log, without changing a file. It is then like a member that was down during the eviction: it has left Raft, its orders are those of its record, and an eviction takes only signed statements from it. The driver does not count it as a member with a log, so it still asks for an absent member that may hold later rounds.
- **Rejected:** Serving that state without a suspension, which is how old volumes gave out an old model as the latest. Restoring it under the recorded orders, which hides its epoch from the driver. With such a member counted, the restart succeeded without the only holder of the last round.
- **Tests:** `restart_reads_the_only_copy_from_volumes_that_missed_a_restart`, `old_volumes_do_not_replace_the_absent_member_that_has_the_last_round`.
- **Cost:** Such a member replays one log before it answers. An export reads the volume only during or after the restart.
