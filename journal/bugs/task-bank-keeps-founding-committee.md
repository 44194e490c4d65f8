# A bank that trained only a further task lost the cluster

- **Found by:** a model tester, on real processes.
- **How it showed:** After four replacements of coordinators, a running bank could join no other task, and `task finish` ended its loop with a timeout.
- **Cause:** Tasks are listed through the session of the default task, which was idle and learned of no change.
- **Fix:** When a task's session has a later committee than that one, it fetches the cluster's changes from the coordinator that has just answered it. The task's own changes would not do, since they are signed for the task.
- **Test:** `bank_that_polls_only_a_further_task_follows_the_committee_of_the_cluster`.
