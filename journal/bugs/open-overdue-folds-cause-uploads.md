# Open: overdue folds make banks upload again, which keeps the folds overdue

- **Found by:** two runs of [the real round with an MTU of 1,500](../where-the-time-goes.md#small-packets-and-loss), in which the network carried under half of the burst.
- **How it showed:** The round had not ended 215 s after its deadline. In the second run, banks sent twice their bodies, and the nodes received 124 GB where 35 suffice. They stored 31,950 bodies and copies instead of 6,000. One verified body was stored again by the same node every 10 to 17 s,
  and then copied and verified again. No fold completed for 174 s. The leader logged 86 overdue folds, and 187 changes of a node to `UnreadableBodies`.
- **Cause, by reading:** `FoldScheduler` records a holder that a fold is *waiting for* like one that has failed (`FailureHistory::extend_period`). After 3 s it is unreadable, so it counts as down for serving, and its banks are asked to upload again.
  Those uploads share the links with the fold. A node apparently also accepts a body that it holds.
- **Why no benchmark showed it:** The link overloads on one machine have folds that are small beside their bodies. Here one fold moves 66 MB over links that are full.
- **What a fix needs:** Nothing was tried. A holder whose ranges still arrive must not be unreadable, so a coordinator's `Overdue` has to report progress per holder. A fold's bytes also need priority over uploads, for which admission could pause while a fold is overdue.
  The overload simulation should reproduce this first: 3,000 banks at 2,000,000 parameters, on eight nodes of 50 MB/s.
