# Open: a hacked coordinator can exhaust or crash the others

- **Found by:** models' reviews of the eviction.
- **How it shows:** Each command has a size limit, but a leader can log any number, and a replica holds a round's log in memory. Raft's library was not written for a hostile peer either; no crashing message is known.
- **No longer true:** That padding can exceed what an eviction transfers. An eviction reads transcripts, which hold no ledger.
- **Why it stays:** A follower cannot skip an entry and stay a replica, so a budget can only make it stop following. That turns a crash into a stall, with the same remedy: the eviction needs neither Raft nor the log's tail (`coordinator --suspend`). A budget would also need a bound on an honest round, whose log grows with the time for which it is stalled. It was not built.
- **Test:** `known_issue_leader_fills_the_log_with_commands_that_change_nothing`.
