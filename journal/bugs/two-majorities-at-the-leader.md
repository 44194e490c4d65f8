# Two one-way faults at the leader stopped all rounds

Found by a model tester. The leader could not call one follower, and another follower could not call the leader. The followers were a connected majority, but the term
never changed and no round ended.

**Cause.** Raft's quorum and the heartbeats each had a majority, but not the same one. A fold needs one with both directions.

**Fix.** For the leader's resignation, a voter counts only if its heartbeats arrive and its log is not stuck.

**Test.** `cut_links::leader_resigns_if_no_majority_has_both_directions_to_it`, which timed out before the fix.

**Cost.** None measured.

**Replaced.** [Relays](partial-links-elect-no-leader.md) bypass the cut link, and these rules of resignation are deleted. The tests are now `cut_links::round_*_has_both_directions_to_the_leader`.
