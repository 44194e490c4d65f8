# A backup could not reach a task whose first members had left

- **Found by:** a model tester, on real processes.
- **How it showed:** After four replacements, or two and the loss of the other members, `operator export` and `archive` timed out on a further task.
- **Cause:** A task's session starts with the committee at its creation, and a backup opened it without learning the changes.
- **Fix:** `read_retained` first asks the cluster's latest members for the task's changes, if the task's committee is older.
- **Test:** `export_reaches_a_task_whose_first_members_have_all_left`.
