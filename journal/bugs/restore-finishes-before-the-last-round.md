# A restore finished a task whose last round was still open

- **Found by:** a model tester. It restored an export from between `task finish` and the end of the last round. The task was then finished for good without that round, and a later export was refused.
- **Cause:** The order to finish does not show whether a round was open, and the export did not record it.
- **Fix:** An export asks the coordinators whether the task has ended, and otherwise records the omission, with a warning and exit status 0. A restore then leaves the task paused.
- **Test:** `task_is_not_restored_as_finished_before_its_last_round`.
- **The first version** asked only after the downloads, and discarded them all if the majority was lost meanwhile, as a second model tester found. The export now asks before them too, and no answer counts as an open round (`finished_task_is_exported_although_the_majority_is_lost_during_its_download`).

## Open

An archive or a salvage from that interval has no such record, so its restore still finishes the task (`known_issue_salvaged_task_is_not_restored_as_finished_before_its_last_round`). Nor has an export without a majority. That matters only if a later backup turns up after the restore.
Leaving every salvaged task paused would withhold the models of the finished ones. Letting a restore replace the model of a finished task would change how a stored log replays.
