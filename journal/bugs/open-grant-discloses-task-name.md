# Open: a grant for some tasks shows their names to every bank

- **Found by:** a model tester, on real processes.
- **How it shows:** After `add-operator --tasks NAME`, the name is in every audit bundle, and in what an auditor of other tasks reads.
- **Cause:** Pinning an operator concerns the whole cluster, so the order is not sealed, and its grant lists names.
- **Not tried yet:** granting access by a sealed order of each task. A hash of the name can be guessed, and a grant may precede its task, whose id is then unknown.
- **Test:** `known_issue_grant_keeps_the_name_of_a_task_private`.
