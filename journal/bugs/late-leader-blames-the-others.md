# A late leader took the other nodes for silent

- **Found by:** runs at 20,000,000 parameters, in which the leader took nodes for silent 22 times, itself among them, and a review by a model.
- **How it showed:** A leader that was starved or had no lease took no heartbeats. After 1.5 s it replaced its folds, and after 3 s its next views called the holders lost, so their banks were asked to upload again.
- **Cause:** Silence was counted whether or not the leader listened.
- **Fix:** The folds count a node's silence only beyond that of the node that was heard last. When heartbeats resume, the gap is taken out of the silence of every node that was up before it. The round's clock still sees the gap as an outage.
- **Tests:** `leader_that_takes_no_heartbeat_replaces_no_fold` and `time_in_which_the_leader_takes_no_heartbeat_is_no_silence`.
- **Cost:** A node that dies during such a gap is found up to 1.5 s after its end.
- **Limit:** A leader that still takes some heartbeats gets only the allowance for queues. It can still resign for late answers, and a node that reaches no leader for 3 s still fails its uploads.
