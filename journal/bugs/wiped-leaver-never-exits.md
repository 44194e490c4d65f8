# A replaced coordinator with an empty data directory never exited

- **Found by:** a model tester, with real processes.
- **How it showed:** After two earlier replacements, it ran on and reported members as down.
- **Cause:** It counted denials only from the committee of its log, and an empty log names the founders.
- **Fix:** It asks the committee of `consortium.toml` if that is later.
- **Test:** `replaced_coordinator_with_an_empty_log_exits_after_earlier_replacements`.
- **Cost:** None.
