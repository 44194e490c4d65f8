# A download delayed an archived revocation

- **Found by:** a model tester.
- **How it showed:** Behind a link of 2 Mbit/s, a salvage 20 s after a revocation exited with 0, and had the bank as enrolled.
- **Cause:** An update wrote the orders after all its downloads.
- **Fix:** Beside an update, the follower writes new orders every 3 s.
- **Test:** `followers::order_is_archived_while_an_update_waits_for_a_download`.
- **Cost:** During such a download, `verify-archive` names the round that a newly archived promotion or replacement follows as a gap.
