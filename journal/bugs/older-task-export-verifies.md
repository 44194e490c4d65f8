# An older export of a task passed as part of a newer one

- **How it showed:** With `tasks/NAME` replaced by an older signed export of that task, the whole verified, and a restore loaded the older model.
- **Cause:** The signed index named each task, and nothing of its contents.
- **Fix:** The index has the number of rounds and of orders of each task, and a task's export must reach them. A salvage that finds less than the previous index names reports a gap.
- **Not taken:** The digest of the task's index. A task is committed before the rest, so an interrupted export would no longer verify. A counter of exports would not compare two directories.
- **Test:** `task_faults::export_archive_and_salvage_each_restore_every_task`.
- **An export with the same rounds and orders** still passed, although it lacked files. The index now also has the rounds of each task's models and bundles, and a task's export must include them, so an interrupted export still verifies. The test is `task_cannot_be_replaced_by_an_export_with_the_same_rounds_and_fewer_files`.
- **Limit:** An index of release 0.5 lacks those rounds until the next export. A bundle without its proofs counts as the bundle; the task's own index names that gap.
