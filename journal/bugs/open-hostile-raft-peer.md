# Open: a hacked coordinator can pad the others' state

- **Found by:** models' reviews of the eviction.
- **How it shows:** No signature covers some parts of a snapshot, such as the text of refused orders, so a leader can pad them up to the size limit of a snapshot. Raft's library was not written for a hostile peer either; no crashing message is known. The [log is bounded](unbounded-raft-log.md).
- **Why it stays:** An honest state has no fixed bound on those parts, so a lower limit could keep an honest follower from catching up. The eviction removes the padding: it reads transcripts, which hold only signed statements, and needs neither Raft nor the log's tail (`coordinator --suspend`).
- **Test:** `known_issue_leader_pads_the_state_with_a_snapshot`.
