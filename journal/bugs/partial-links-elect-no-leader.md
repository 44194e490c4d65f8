# With cut links and a member down, no leader was elected

- **Found by:** a model tester, with random topologies.
- **How it shows:** Two of four coordinators are cut apart. The leader dies, and its last entries have missed the third. No leader was elected in 45 s. Nor was one with six, one of them down, when
  the leader reached one follower, and that one reached only the candidate.
- **Cause:** In the first case, Raft's voters refuse a shorter log, and only a leader copies entries. In the second, the leader [sees only its followers' peers](no-successor-with-one-member-down.md#a-link-that-is-cut-both-ways), and keeps its follower from voting.
- **Fix:** A node reaches a coordinator through other coordinators, with its own TLS session inside ([elections.md](../../docs/elections.md#cut-links)). Reachability is then transitive, so only one topology is left for a rule:
  a leader that can call a majority which cannot call it. This deleted the resignation without a quorum, the counting of voters behind cut links, the transfer after a failed resignation, the matching of `disk_error`
  alarms, and the finalizer's own relay of four RPCs through the leader.
- **Rejected, not built:** An RPC that relays Raft's messages. Each would need a signature, and heartbeats, folds and signatures would still need their own paths, or the elected leader could end no round.
  A single relay: the second topology needs two. A search inside each connection attempt: a call to a dead node would no longer fail at once, and would cost a handshake with every relay each 50 ms.
- **Cost:** While a coordinator is down, each node that calls it makes one TLS handshake with every other coordinator each 3 s. A cut link is bypassed after about 2.5 s.
- **Tests:** `cut_links::round_ends_although_the_only_coordinator_that_reaches_a_majority_has_a_shorter_log`, `cut_links::round_ends_although_the_majority_is_three_links_away_from_the_leader`, and the transport's `relay::*`.
