# An eviction took a time that was cubic in the number of tasks

- **Found by:** a model tester, with real processes.
- **How it showed:** An eviction suspended the cluster for 18 s with 64 tasks, and had not ended after 150 s with 128.
- **Cause:** After each task's settlement, the command restored all tasks, and each restore verified the whole chain. Each task's `Freeze` and `Resolve` also carried that chain, and each member verified it again. The check of a snapshot verified it up to four times per task.
- **Fix:** [The chain is verified and sent once](../one-chain-of-orders.md#verification), and a step restores only its own task.
- **Tests:** `orders_are_stored_and_sent_in_an_eviction_once_for_all_tasks`, `further_tasks_share_one_copy_of_the_orders_of_others`.
- **Cost:** A member that restarts during the eviction refuses one request, which is then sent with the orders.
