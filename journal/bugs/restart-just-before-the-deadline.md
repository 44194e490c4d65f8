# A bank that restarted just before the deadline was late if its first coordinators were silent

- **Found by:** `simulate --random 378034`, in one run.
- **How it showed:** Two banks restarted 1.5 s before the deadline, without a saved submission. They got the round after 2.8 s, and were refused as `late`. A third needed 0.1 s.
- **Cause, from the history and the code:** Both prefer coordinator 3, whose log hung. A bank's first call for the round was a poll of 1 s, so the next coordinator was called after 1.2 s. That one had just been cut off from the banks.
  A coordinator beyond the majority is called another 1.2 s later.
- **First fix:** A session that has seen no round first asks without a wait. It calls the second coordinator after 0.2 s, and the last after 1.4 s. The seed then passed in 3 of 3 runs, but so did 2 of 2 further runs without the fix.
- **Cost:** One more call if the round is not open yet. A starting bank connects to a majority if its first answer takes over 0.4 s.
- **Second fix:** That call omits the further delay before the minority, so it reaches every coordinator after 0.4 s. A starting bank whose first answer takes longer connects to all of them.
- **Considered, not tried:** Calling all coordinators at once. A burst of new processes would then add handshakes to its own overload. A slow coordinator could refuse the call, as it does a wait for a receipt, but a bank that
  reaches no other would then get no round.
- **Tests:** `a_restarted_bank_leaves_a_silent_coordinator_without_a_long_poll`. `first_poll_reaches_the_last_of_three_coordinators_in_time` checks the schedule.
