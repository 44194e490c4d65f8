# A running follower lost most rounds of a fast task

- **Found by:** a model tester.
- **How it showed:** With `early_close` and rounds of 0.13 s, 48 of 60 rounds of a new task expired before they were archived. The advice `--since 49` then applied to the default task.
- **Cause:** Retention counted rounds, and the coordinators knew nothing of followers. An outage of the follower or its store lost rounds in the same way.
- **Fix:** Coordinators [hold the rounds](../held-rounds.md) that a follower has yet to copy. `--since` takes `TASK=ROUND`.
- **Test:** `followers::rounds_of_a_new_task_wait_for_a_follower_while_the_disks_have_room`.
- **Cost:** One further RPC per round, task and coordinator. While a follower is down, up to half of the free disk space.
