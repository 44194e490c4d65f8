# A late leader took healthy nodes for silent, and resigned repeatedly

- **Found by:** a model reviewer, and runs of the real round in which the leader resigned without a fault.
- **How it showed:** Under overload, folds were replaced, nodes left the ring, every upload failed after 3 s without a leader, and leaders resigned in turn.
- **Cause:** Silence was counted in real time while the leader took no heartbeats but its own. A successor forgot the resignation before it.
- **Fix:** [The observer's clock, and a probation after each resignation](../repeated-work.md).
- **Tests:** Those of `detector::clock`, `leader_that_takes_no_heartbeat_replaces_no_fold`, `overload_of_every_leader_causes_one_resignation_per_round_and_minute`, `leader_that_lacks_cpu_resigns_only_for_a_successor_that_has_some`, `leader_changes::upload_stays_at_its_node_while_no_node_has_a_leader`.
