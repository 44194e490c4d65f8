# After an eviction, `operator roster` said "from round 0"

- **Found by:** a model tester.
- **How it showed:** Every bank was listed as enrolled "from round 0".
- **Cause:** No order names the round of an enrollment, so the restored state has 0 for every bank.
- **Fix:** The line omits a round that is unknown. `--json` keeps the number 0, which the manual explains.
- **Rejected:** Deriving the round from the announcements. Only the retained ones exist, and a restart of 0.3 must verify to the same bytes.
- **Test:** `cluster_that_is_restarted_after_two_lost_disks_has_its_rounds_and_its_roster`.
- **Cost:** None.
