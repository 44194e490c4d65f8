# An eviction erased refusals from the history

- **Found by:** a model tester.
- **How it showed:** A bank that was refused as `body_missing` became `absent` on the coordinator that filled the seat, and the round's counts became empty on all.
- **Cause:** The state after an eviction holds only receipts. Its rounds were summarized as if they were complete, and the counts came from them even where a summary was stored.
- **Fix:** A restored round is summarized only if every peer answers and none has a summary. A stored summary is preferred. Each member summarizes the round that the eviction ends from its suspended state, before it deletes that.
- **Test:** `recorded_outcomes::refusals_before_an_eviction_stay_in_the_history_of_every_later_member`.
- **Cost:** None.
