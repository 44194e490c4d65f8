# Open: with cut links and a member down, the one coordinator that reaches a majority may not be elected

- **Found by:** a model tester, with random topologies.
- **How it shows:** Two of four coordinators are cut apart. The leader dies, and its last entries have missed the third. No leader was elected in 45 s. Nor was one with six, one of them down, when
  the leader reached one follower, and that one reached only the candidate.
- **Cause:** In the first case, Raft's voters refuse a shorter log, and only a leader copies entries. In the second, the leader [sees only its followers' peers](no-successor-with-one-member-down.md#a-link-that-is-cut-both-ways), and keeps its follower from voting.
- **What a fix needs:** Raft's messages relayed through a third coordinator, which is a new RPC. Not built. Nothing is lost meanwhile, and `no_leader` is raised.
- **Tests:** `known_issue_only_coordinator_that_reaches_a_majority_is_elected_with_a_shorter_log`, `known_issue_leader_resigns_for_a_majority_that_is_three_links_away`.
