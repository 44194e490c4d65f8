# A grant for some tasks showed their names to every bank

- **Found by:** a model tester, on real processes.
- **How it showed:** After `add-operator --tasks NAME`, the name was in every audit bundle, and in what an auditor of other tasks reads.
- **Cause:** Pinning an operator concerns the whole cluster, so the order is not sealed, and its grant listed names.
- **Fix:** The order has an *alias* of each further task, which is a hash of its secret id. `get_grant` resolves the aliases of the tasks that its chain shows, so no check of access has changed. A restore writes the aliases of the new ids.
- **Not taken:** A hash of the name can be guessed. A sealed order per task would be a new operation in the replicated state.
- **Cost:** A task must exist before its grant. An offline approver sees only the aliases. The orders of release 0.5 keep their names, which still grant access.
- **Test:** The reader's steps in `crates/proofgate/tests/operations/tasks.rs`, and the readers in `restores::describe_task`.
