# After an eviction, a refused submission became `late`

- **Found by:** a model's check of the promises.
- **How it showed:** A bank that was on time, and refused as `invalid_proof`, got a signed `late` when it sent the submission again.
- **Cause:** A restored round holds only receipts, and admission called every unknown header of a published round late.
- **Fix:** Such a header gets `expired`, which claims nothing about it. Banks of earlier releases cannot read a new reason. Keeping the refusals was rejected: some have no signature, so the evicted leader could plant them. The bank's library returns the refusal that it has saved.
- **Still open:** The evicted leader may hold the only majority on the last receipts of the round that the eviction aborts. They are void, and the service answers `round_aborted`, as it does to a header that it had refused in that round. Signing them again needs the batch, which the leader can also have replaced in the other logs.
- **Tests:** `on_time_header_whose_refusal_an_eviction_drops_is_not_called_late`; `known_issue_eviction_forgets_the_last_receipts_of_the_round_that_it_aborts`.
- **Cost:** None.
