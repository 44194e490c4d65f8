# A volume that had missed an eviction was not read, even as the only copy

- **Found by:** a model tester, with real processes. It was a regression of the [fix for old volumes](restart-after-lost-disks.md).
- **How it showed:** Two of three volumes were not mounted during a restart. All three current data directories were then lost, and the two volumes came back. The export had no model, and the restart failed with "no member holds every certificate".
- **Cause:** A log from before the order record's epoch must not vote, and was set aside for every purpose. Without it, nothing names the blobs beside it.
- **Fix:** [`audit salvage`](../salvage.md) reads such a volume offline, into an export for a new cluster. The old cluster still cannot restart on it, on purpose.
- **Undone:** A first version gave that state to the eviction too, and the restart succeeded. A model tester found two losses in it. Every member keeps such a log after an eviction; its announcements revived an expired checkpoint, which displaced a stored one. And its certificates completed a chain whose gap had made the restart wait for the only holder of a later round.
- **Undone too:** A second version (`53ad587`) gave that state only to the reads of a suspended member, so that an export had every model. Another model tester found that the old registry admitted a replaced coordinator, that a dropped revocation denied a valid operator's restart, and that the alarm `suspended` was gone. After a rotation of the operator, nobody could export. A fix must take access from the order record, and only data from the old log.
- **Rejected:** Serving that state without a suspension, which is how old volumes gave out an old model as the latest.
- **Test:** `volumes_that_missed_a_restart_give_their_rounds_and_revive_no_revoked_bank`, and `restart_refuses_volumes_that_missed_a_restart`.
