# A cut-off or evicted coordinator held banks' polls for 30 s

- **Found by:** a model tester.
- **How it showed:** Banks that waited at an evicted coordinator heard of the abort 27 s late, and missed the next round.
- **Cause:** A poll noticed the missing leader only when it ended.
- **Fix:** Polls for an outcome or a certificate fail once no leader has answered for 3 s, which sends the bank to another coordinator.
- **Test:** `stall_reports::evicted_coordinator_ends_the_poll_of_a_bank`.
- **Cost:** None.
