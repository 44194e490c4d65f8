# Overdue folds made banks upload again, which kept the folds overdue

- **Found by:** two runs of [the real round with an MTU of 1,500](../where-the-time-goes.md#small-packets-and-loss), in which the network carried under half of the burst.
- **How it showed:** The round had not ended 215 s after its deadline. In the second run, banks sent twice their bodies, and the nodes received 124 GB where 35 suffice. They stored 31,950 bodies and copies instead of 6,000. One verified body was stored again by the same node every 10 to 17 s,
  and then copied and verified again. No fold completed for 174 s. The leader logged 86 overdue folds, and 187 changes of a node to `UnreadableBodies`.
- **Cause, by reading:** `FoldScheduler` records a holder that a fold is *waiting for* like one that has failed (`FailureHistory::extend_period`). After 3 s it is unreadable, so it counts as down for serving, and its banks are asked to upload again.
  Those uploads share the links with the fold. A node apparently also accepts a body that it holds.
- **Why no benchmark showed it:** The link overloads on one machine have folds that are small beside their bodies. Here one fold moves 66 MB over links that are full.
- **Fix:** Only a failed direct read makes a holder unreadable, and one function decides for the banks and for the wait whether a body is missing. See [late-folds.md](../late-folds.md).
- **Tests:** `limits::thin_links_of_all_coordinators_repeat_no_work` in the overload simulation, and `slow_fold_on_thin_links_of_all_coordinators_causes_no_upload_or_ejection` on real processes.
- **Cost:** Holders that really hang are found later: after at least 8 s, and 10 s for the direct reads.
