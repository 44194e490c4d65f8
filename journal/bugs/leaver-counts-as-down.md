# A running leaver counted as down

- **Found by:** model testers, on real processes.
- **How it showed:** While a task had yet to hand over to a replacement, the loss of one other coordinator of four stopped that task's round time, and the leader resigned every few seconds. An eviction with one member down suspended the cluster and then failed,
  although the leaver ran.
- **Cause:** The leader's view took the coordinators' addresses from the latest committee, and dropped a node without one. The eviction counted the seats of members that had not answered, and so did not ask the leaver.
- **Fix:** The view lists a leaver with its committee's address, as a voter that takes no new bodies. The eviction counts only the members that have answered its survey.
- **Tests:** `task_that_has_yet_to_hand_over_survives_the_loss_of_another_member` and `eviction_settles_a_task_with_the_leaver_while_a_member_is_down`.
