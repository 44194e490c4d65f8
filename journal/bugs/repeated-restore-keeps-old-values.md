# A repeated restore kept values of the first

- **Found by:** a model tester.
- **How it showed:** After a second restore from a later or a more complete export, a tag named a superseded model, removed sizes and attachments stayed, and a revoked reader kept its access.
- **Cause:** The plan only added, and skipped promotions by their number.
- **Fix:** The plan is the difference between the export and the cluster. It removes sizes and attachments, revokes the keys of banks and readers, changes grants, and promotes until each tag names its latest model. What no order can remove is refused without `--accept-gaps`.
- **Failed:** Rotating the key of a bank that has a new one. A model tester showed that this keeps it in a task that its revocation had removed it from.
- **Test:** `restores::repeated_restore_ends_where_a_single_one_would`.
- **Cost:** A tag whose earlier promotion is added later has its latest one twice in its history.
