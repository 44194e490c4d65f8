# Receipt before fold

Found by a reading of the journal, and by a model tester. The loss of two ingest nodes within 5 s of a receipt voided every receipt of the round. One body whose holders were down also stopped the folds of all later ones.

**Cause.** An acceptance was on a majority, and its update on two nodes. It cannot be undone: it is in the ledger's order, in the running mask sums and in each signer's durable head, and a signer that left its head
would let a lying leader unmask two sets that differ by one update.

**First fix, replaced.** The leader collected a batch's signatures only once a fold held it. A body that was lost with both holders and its bank then had no receipt, but it still blocked the later ones and aborted the round.

**Fix.** The fold comes first. The leader's entry queue takes the acceptances out of every batch and lease decision, and keeps their evidence in memory (`AcceptanceQueue`). The submissions stay pending. A fold adds any
of them that have a usable holder, and the new command `Accept` logs those acceptances and the sum, all or nothing. So the accepted set always equals the logged fold, and a lost body is an ordinary missing one. The replicated
state, its snapshot check and the signers are unchanged, and so is every earlier command.

Two mechanisms became needless and were removed: the wait before signing a batch, and sealing with a sum that only the signer's own disk had, for which a follower could propose `Seal`. A fold of accepted bodies and the abort
for `data_lost` remain, for a round that 0.3 began.

| Other option | Why not |
|---|---|
| Copy each body to a majority of coordinators before its acceptance | Every body would cross the coordinators' links and disks, which the ingest nodes exist to avoid |
| A state "verified" in the ledger | It would save the verification after an election, but needs new rules for snapshots, archives and revocations |
| `Decide` and `Fold` in one entry | A revocation during the fold would accept a part of the set, without a sum |

**Test.** `receipts::lost_body_without_a_receipt_blocks_and_voids_no_receipt`, which was an expected failure, the revocations in `receipts`, `lost_bodies`, and `scenarios/folding.rs`. In the simulation, a round may lose data only under a leader that acts as 0.3.

**Cost.** A receipt waits for a fold, and coordinators write more sums. With the first fix, receipt p99 in the standard burst rose from 40-57 ms to 249-251 ms ([runs](../cost-of-the-fixes.md)). Now the mask sums of the last
acceptances also follow the last fold and its log entry, instead of running beside it. A new leader has the unfolded submissions verified again.

**A regression of the fix.** A model tester found that an outage of 15 s of both holders then refused a bank at 1.5 Mbit/s: only an accepted body was awaited for half a round, and a pending one for the body window. Now every
body that was ever logged as stored gets the longer wait (`folding::lost_body_is_awaited_for_half_a_round_duration`). One that is lost before its verdicts, and whose bank is gone, delays its round that long too.
