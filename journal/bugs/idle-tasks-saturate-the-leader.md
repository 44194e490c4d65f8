# Idle tasks saturated the leader

- **Found by:** a model tester, with real processes.
- **How it showed:** With 256 tasks, of which 150 ran without a submission, every leader resigned as slow about once a minute, and a lone bank's receipt took up to 6 s.
- **Cause:** At every tick, each running task built the view of all tasks, and that scanned the chain of orders several times per task. Every heartbeat's answer then held all tasks.
- **Fix:** [A tick describes no task, the chain has an index, and an answer has only the changed tasks](../one-chain-of-orders.md#the-view).
- **Tests:** `answer_lists_only_the_tasks_that_have_changed_for_its_receiver`, `lying_leader_cannot_accumulate_tasks`.
- **Cost:** A holder that another task cannot read is seen up to one heartbeat later.
