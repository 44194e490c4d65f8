# 31 trainings used up the cluster's quota of attachments

**Found by:** a model tester.

**Symptom:** With 100 features of 255 bins, the 32nd training was refused, and so was a large attachment in any task.

**Cause:** Each training attached all its cuts again.

**Fix:** [A list of cuts is attached once](../query-orders.md#the-size-of-the-order). Trainings whose cuts all differ still use up the quota.

**Cost:** approvers see the cuts as separate settings, and only the digests of those that are attached already.

**Test:** `later_trainings_attach_only_their_new_cuts` in `crates/proofgate-client/src/query_attachment.rs`.
