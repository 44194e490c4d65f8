# `archive` exited with 0 without a task that its own orders had created

- **Found by:** a model tester, who created a task during the command.
- **Cause:** Only the first pass opened the tasks. A later one listed the new task, and so reported no gap.
- **Fix:** Each pass opens the tasks that are new.
- **Test:** `archive_adds_a_task_that_is_created_meanwhile`.
