# Receipt before fold

Found by a reading of the journal. The loss of two ingest nodes within 5 s of a receipt voided every receipt of the round.

**Cause.** A receipt put the acceptance on a majority, and the update on two nodes.

**Fix.** The leader collects a batch's signatures only once a fold holds it, or the round has left its deciding phases. Folds follow each other after 0.2 to 1 s. The
state machine and the signers are unchanged, so logs replay as before.

**Still open.** A body that is lost with both holders and its bank before its fold has no receipt, but blocks the later ones and aborts the round. The acceptance is
already in the ledger's order, its evidence and the running mask sums, and the snapshot check refuses a state that drops it. Each signer's durable head
also covers every batch that it has applied, signed or not, and a signer never leaves its head: that rule keeps a lying leader from unmasking two sets that differ by one update. Removing the
acceptance therefore needs a fold before it, which was not built.

**Test.** `receipts::receipts_survive_the_immediate_loss_*`; `receipts::known_issue_lost_body_*` for the rest.

**Cost.** A receipt waits for a fold, and coordinators write more sums. In the standard burst, receipt p99 rises from 40-57 ms to 249-251 ms ([runs](../cost-of-the-fixes.md)).
