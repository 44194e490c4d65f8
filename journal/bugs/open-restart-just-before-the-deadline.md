# Open: a bank that restarts just before the deadline is late if its first coordinators are silent

- **Found by:** `simulate --random 378034`, in one run.
- **How it shows:** Two banks restarted 1.5 s before the deadline, without a saved submission. They got the round after 2.8 s, and were refused as `late`. A third needed 0.1 s.
- **Cause, from the history and the code:** Both prefer coordinator 3, whose log hung. A bank's first call for the round is a poll of 1 s, so the next coordinator is called after 1.2 s. That one had just been cut off from the banks.
  A coordinator beyond the majority is called another 1.2 s later.
- **Considered, not tried:** A first call without a wait saves 1 s, but makes every bank open further connections when many start at once. A slow coordinator could refuse the call, as it does a wait for a receipt, but a bank that
  reaches no other would then get no round.
- **Test:** `known_issue_first_poll_reaches_the_last_of_three_coordinators_in_time`. It checks the schedule only.
