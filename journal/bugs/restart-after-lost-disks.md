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

## A restart dropped a round silently

The wait for an absent member covered only the last two certificates, or one with `retained_rounds = 1`, and counted aborts. A model tester showed the loss on real processes: of three coordinators, one misses a round, one loses its disk during the next, and the third is absent. The restart succeeded without the receipts and the audit data. With no member absent there was no check at all, although a volume that is merely not mounted looks like a lost one, and its log is set aside after the restart.

| Option | Result |
|---|---|
| Check the last `retained_rounds` publications | Not run. It takes an expired round for a lost one once that setting has been raised, which was the earlier regression |
| Refuse whenever absent and logless members are a majority | Not run. It is safe, but refuses the documented restart of every cluster of three that has lost two disks, even if the survivor has everything. Operators would learn to pass the option always, and it cannot say what is lost. It also counts a partly refilled log as a witness |
| **Compare the restored state with the certificates** | Chosen. It counts no members |

The chain of certificates is complete at that point: a majority has reported its signers' records, and a gap has already failed the command. A log that has opened round N has had all of the earlier rounds, so what it lacks of them had expired. Every published round from N on must therefore be in the restored state, and so must an earlier one of which a log holds receipts. Otherwise the command names the rounds and fails, whoever is absent, until `--accept-lost-rounds` is given.

- **Tests.** `restart_keeps_an_earlier_round_that_only_an_absent_member_holds`, and three tests whose restart used to drop rounds without a word. `restart_needs_no_absent_member_for_an_expired_round` passes unchanged.
- **Cost.** The members stay suspended between the refusal and the repetition. If the cluster opens no round after an accepted loss, the next eviction names the same rounds again.
