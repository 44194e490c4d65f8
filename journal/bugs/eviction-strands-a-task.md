# An eviction stranded a task that had yet to hand over

- **Found by:** the simulation of tasks, in 33 of 300 histories.
- **How it showed:** With four coordinators, the cluster had replaced one, and a task was still in a round of the old committee. The eviction of another member was refused. With `--accept-lost-rounds`, that task stalled for good. A lying leader could keep that state, and so block its own eviction.
- **Cause:** That committee needs the leaver, whom an eviction neither asked nor kept.
- **Fix:** If a task has no majority without a leaver, the driver surveys again with it. The leaver takes part in that task's steps, and founds the new Raft group instead of the newcomer. The ordinary handover follows. Its orders and its answers count for nothing else, and a leaver at the evicted site is not asked.
- **Not taken:** Signing the task's successor in the eviction would be a second path to a committee change, without attestations.
- **Tests:** `task_that_has_yet_to_hand_over_is_settled_with_the_leaver`, and `task_that_has_yet_to_hand_over_survives_the_eviction_of_another_member` on real processes. The simulation no longer passes `--accept-lost-rounds`, and each lagging task must publish a further round.
- **Limit:** If the leaver is lost too, two of that committee's four members remain, and nothing can sign for it. The task stalls (`known_issue_eviction_settles_a_task_whose_leaver_is_lost`). Each later eviction waits 10 s for the leaver, before it suspends anything.
- **Later evictions** also needed `--accept-lost-rounds` for good, which hid the losses of every other task. They now pass over a task without a majority if it is finished, and each of its rounds has ended or predates an eviction (`finished_task_that_has_lost_its_majority_blocks_no_later_eviction`).
- **Considered for the stall, and not built:** It is two faults in one committee of four, which before the replacement would stop the whole cluster. Handing the tasks over first would strand the default task instead. The new committee could vouch for a task's change, but every bank verifies that against the task's old committee, and two reports cannot tell which of two conflicting statements the lost and the evicted member have completed.
