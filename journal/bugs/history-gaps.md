# The history had gaps, and ended early

- **Found by:** a reading of the journal.
- **How it showed:** A round was missing on a coordinator that had been down, after a revocation at the round's end. With over 50 refusals per round, fewer than 5,040 rounds were kept.
- **Cause:** A copy needed two equal summaries, but each lists as absent the banks on its roster of that moment. Details can differ for every refused bank, and whole rounds were dropped at 64 MiB.
- **Fix:** Two summaries agree if their submissions do, and the copy has the banks that both list as absent. At the limit, the oldest rounds first lose their details.
- **Test:** `history::tests::summaries_agree_across_a_revocation_and_merged_details_but_not_on_another_outcome` and `store::tests::the_details_of_old_rounds_are_merged_before_a_round_is_dropped`.
- **Cost:** None.
