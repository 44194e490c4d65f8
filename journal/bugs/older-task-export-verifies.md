# An older export of a task passed as part of a newer one

- **How it showed:** With `tasks/NAME` replaced by an older signed export of that task, the whole verified, and a restore loaded the older model.
- **Cause:** The signed index named each task, and nothing of its contents.
- **Fix:** The index has the number of rounds and of orders of each task, and a task's export must reach them. A salvage that finds less than the previous index names reports a gap.
- **Not taken:** The digest of the task's index. A task is committed before the rest, so an interrupted export would no longer verify. A counter of exports would not compare two directories.
- **Test:** `task_faults::export_archive_and_salvage_each_restore_every_task`.
- **Limit:** An older export with the same rounds and orders passes. It can lack only files that it lists as missing, or bundles that `verify-export` lists as not included.
