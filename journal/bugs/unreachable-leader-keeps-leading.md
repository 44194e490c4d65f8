# Unreachable leader keeps leading

Found by a model tester. With the leader's port firewalled, its own connections kept the followers' leases alive. No header reached it, and every bank was refused as
`late`.

**Cause.** Resignation needed the followers' delay reports, which arrive with the same heartbeats.

**Fix.** A leader with a Raft quorum, but heartbeats from no majority of the voters for 3 s, resigns. Voters are counted, not seats, or leaders would rotate after an
eviction. Round time stands still meanwhile.

**Test.** `cut_links::leader_that_nobody_can_call_resigns`.

**Cost.** The leader builds its view ten times a second also when the cluster is quiet.
