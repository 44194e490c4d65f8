# After an eviction, a refused submission became `late`

- **Found by:** a model's check of the promises.
- **How it showed:** A bank that was on time, and refused as `invalid_proof`, got a signed `late` when it sent the submission again.
- **Cause:** A restored round holds only receipts, and admission called every unknown header of a published round late.
- **Fix:** Such a header gets `expired`, which claims nothing about it. Banks of earlier releases cannot read a new reason. Keeping the refusals was rejected: some have no signature, so the evicted leader could plant them. The bank's library returns the refusal that it has saved.
- **The last receipts:** 9 of 135 receipts of the round that an eviction aborted became `round_aborted` on a resend. No node has to lie: a leader answers once a majority has stored the signatures, and a transcript had only applied ones. A suspended member now adds the signatures on its batches from its whole stored log. They verify by themselves, and nothing else of an uncommitted entry takes effect. With 4 or 6 coordinators, a batch's signers and the members that stored the signatures share one that is not evicted.
- **Rejected:** Signing the applied batches again at the freeze. With four coordinators that needs all three others, and one of them may never have got the batch.
- **Still open:** A lying leader can give a bank a receipt without logging its signatures. Two of the three others have then signed, and the third may lack the batch, so no majority exists without the leader. A new request could make the third sign on the word of the others, but the batch is only in their data directories, and they cannot tell whether the leader has instead answered `round_aborted`. The same loss follows if the only member in both majorities is absent, has lost its disk or, in a committee of odd size, is the evicted one. Such a receipt is void either way, and the bank's library returns the one that it has saved.
- **Tests:** `on_time_header_whose_refusal_an_eviction_drops_is_not_called_late`, `eviction_keeps_a_receipt_that_only_the_leader_has_applied`; `known_issue_eviction_forgets_the_last_receipts_of_the_round_that_it_aborts`.
- **Cost:** A suspended member reads its log once.
- **Checked by a model reviewer:** No rule keeps every outcome. A coordinator signs a refusal from its log and does not record it, so the liar and the third member can have refused the same submission, and a snapshot can erase that. A rule that always prefers the receipt is possible with a new request, but would turn such a refusal into a receipt. In the known issue's test, all three members have signed the batch; signing again at the freeze would repair that case only.
