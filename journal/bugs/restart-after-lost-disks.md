# Faults of an eviction after several lost disks

A model tester found them on real processes, with the [restart](survivors-gave-out-no-model.md) that the manual had just gained. The tests are in `faults/cluster_restarts.rs`.

| How it showed | Cause | Fix | Cost |
|---|---|---|---|
| Two volumes that were not mounted during the restart came back, elected a leader, gave out an old model as the latest and served a revoked bank | Only the data directory named the epoch, and the old log matched its write counter | A log of an earlier epoch than the order record's is set aside | Such a log [is not read](old-volume-was-not-read.md), even as the only copy. A volume with a suspended state stays suspended until it gets the restart from a peer, or the next one |
| With 2 of 3 disks lost, every bank's loop ended with "not enrolled" | A suspended member denied by its empty roster | It asks a bank or an operator that it does not know to retry | An unknown key is denied only after the eviction |
| A second restart printed "done", and the cluster stayed stalled | An eviction counted as complete once a majority had a log of its epoch, with or without a vote | An id that is neither a member's nor registered always restarts the cluster | A needless repetition aborts a round |
| A restart dropped a round that an absent member held. A new disk then refused the snapshot, and accused the honest leader | The signers' records gave two certificates without a ledger, and a snapshot could lack one per epoch | If lost disks, absent members and the evicted one are a majority, and one of the last two rounds is missing, the command fails and names the absent members. A snapshot may lack two rounds per epoch | The members stay suspended until the absent one runs, with any disk. A lying leader can hide one more round per epoch from a new disk |

The tester also read that a member without a log accepts the restart of a revoked operator. It now checks its order record, as it does for a freeze (`member_without_a_log_refuses_the_restart_of_a_revoked_operator`).

With more than half of the disks lost, the restart can succeed without the latest model. Refusing it would also prevent the rollback that recovers, so the manual names that step.

A second model tester found two regressions of these fixes. A new disk refused the restart of a completed eviction once that operator was revoked; the operator of a recorded eviction is now exempt for that epoch (`member_without_a_log_accepts_a_restart_from_before_its_operator_was_revoked`). After `retained_rounds` was raised, an expired round counted as missing; only a round that no log has gone past now does (`restart_needs_no_absent_member_for_an_expired_round`).

A model reviewer saw both tests fail without those two fixes. It also checked whether the wait for an absent member can block a rollback for good. With one lost member it cannot, since evicting that member ends the wait (`eviction_of_the_lost_holder_of_the_last_round_allows_a_rollback`). If two are lost for good, training continues in a new cluster.

## Open

The wait for an absent member covers only the last two certificates, or one with `retained_rounds = 1`, and counts aborts. A model tester showed the loss on real processes: of three coordinators, one misses a round, one loses its disk during the next, and the third is absent. The restart succeeds. The model is recovered once the third returns, but the receipts and the audit data are not (`known_issue_restart_drops_an_earlier_round_that_an_absent_member_holds`).

Checking the last `retained_rounds` publications in `check_last_rounds` would probably close it. That change was never run: the bug was shown too late for a review, and earlier changes of the restart had regressions.
