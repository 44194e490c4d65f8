# A cut leader with a failing disk keeps leading

Found by a model tester. With one of its links cut, a leader whose disk hung or was full kept leading three healthy followers, and no round ended. So did one with a cut link to one follower, if the disk of another failed.

**Cause.** To resign for its disk, it needed a healthy majority in its own view, which lacked the follower behind the link. To stay, it counted itself.

**Fix.** It does not count itself for 5 s after a `disk_error` of its own. The same holds for a follower, if a majority without errors is reachable in some direction.

A coordinator whose write has hung for 3 s also grants no pre-vote. With such a promise, a candidate deposed the leader and then lacked the vote. The old leader had the longest log and reached no majority,
so nobody could be elected.

**Rejected.** Always discounting the followers' errors. With one member down, an error that hinders no round would then make every leader resign in turn. A follower that is cut off from the leader in both directions
[counts as reachable](no-successor-with-one-member-down.md#a-link-that-is-cut-both-ways) if another reaches it; no test combines that with a failing disk.

**Test.** `cut_links::leader_with_a_cut_link_resigns_*`. The false pre-vote is a race, which showed in the tester's script but not in one run of this test without the fix.

**Cost.** While a member is down, a single disk error on the leader causes an election.

**Replaced.** [Relays](partial-links-elect-no-leader.md) bypass the cut link, and these rules of resignation are deleted. The tests are now `cut_links::round_ends_with_a_cut_link_*`.
