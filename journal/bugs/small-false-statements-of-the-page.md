# Small false statements of the live page

- **Found by:** a model tester.
- **How it showed:** An open tab lacked the rounds that its coordinator had missed for 5 minutes. A bank that got `revoked_bank` was in no count. The chart of arrivals silently left out `late`. The banner added backslashes to an abort's reason. "Time to close" was an earlier round's.
- **Cause:** The history was fetched once during the catch-up. The answer to a revoked key was not recorded. The chart has only logged refusals. The reason was quoted as for a terminal. The caption took the last round that had a value.
- **Fix:** The history is fetched again at doubling intervals after the node was unreachable or not ready. The refusal is recorded. The chart says how many it leaves out. Only unsafe characters are escaped. The caption is the last round's, or a dash.
- **Test:** `recorded_outcomes::refusal_of_a_revoked_bank_is_counted`. In a browser: `page::the_page_states_unlogged_refusals_and_an_early_abort_truthfully` and `an_open_page_gets_the_rounds_that_its_coordinator_has_missed`.
- **Cost:** None.
