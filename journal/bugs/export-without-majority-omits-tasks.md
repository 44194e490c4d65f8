# Without a majority, an export omitted the further tasks

- **Found by:** a model tester.
- **How it showed:** With two of four coordinators left, it omitted every task that its directory lacked, and blamed the key. `--task` timed out.
- **Cause:** Only a majority listed the tasks.
- **Fix:** Each coordinator lists them with what it retains. The client checks each name and id against the sealed order that has created the task, so one survivor suffices.
- **Failed:** Taking only that list. A model tester showed that the backup of a cluster of 0.5 then lacked every further task, and exited with 0. An empty list is now followed by the call to a majority, and an unlisted task is a gap for a key that may read all.
- **Test:** `restores::survivor_gives_out_a_task_that_no_earlier_export_has`.
- **Cost:** None.
