# A coordinator whose data directory was deleted kept voting

- **Found by** a model tester.
- **Symptom.** It raised `disk_error`, but stayed ready.
- **Cause.** Writes and syncs of an open file succeed after its deletion, so it acknowledged entries that no restart would find.
- **Fix.** An append to a deleted log fails. The coordinator exits as after any error of its log, and rejoins as one with a lost disk.
- **Test.** `lost_disks::coordinator_whose_log_is_deleted_while_it_runs_stops_and_rejoins`.
- **Cost.** One `fstat` per sync of the log, which was not timed.
