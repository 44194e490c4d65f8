# `approve --export` refused a restore of the same state

- **Found by:** a model tester.
- **How it showed:** With an export at one site and a salvage at the other, it reported "the order or the number of the steps".
- **Cause:** One listed the tasks by name, and the other by id.
- **Fix:** A restore sorts them by name.
- **Test:** `restores::two_sites_restore_many_promotions_from_a_salvage_and_an_export`.
- **Cost:** None.
