# A volume that had missed an eviction was not read, even as the only copy

- **Found by:** a model tester, with real processes. It was a regression of the [fix for old volumes](restart-after-lost-disks.md).
- **How it showed:** Two of three volumes were not mounted during a restart. All three current data directories were then lost, and the two volumes came back. The export had no model, and the restart failed with "no member holds every certificate".
- **Cause:** A log from before the order record's epoch must not vote, and was set aside for every purpose. Without it, nothing names the blobs beside it.
- **Fix:** A suspended member with an empty state replays the latest such log, without changing a file, and serves its certified rounds. An export after the failed restart has every model and audit bundle.
- **Undone:** A first version gave that state to the eviction too, and the restart succeeded. A model tester found two losses in it. Every member keeps such a log after an eviction; its announcements revived an expired checkpoint, which displaced a stored one. And its certificates completed a chain whose gap had made the restart wait for the only holder of a later round.
- **Rejected:** Serving that state without a suspension, which is how old volumes gave out an old model as the latest.
- **Tests:** `suspended_member_serves_the_only_copy_from_a_volume_that_missed_a_restart`, `old_volumes_do_not_replace_the_absent_member_that_has_the_last_round`.
- **Cost:** Such a member replays one log before it answers.

## Open

The restart still fails, so training continues in a new cluster (`known_issue_restart_fails_on_volumes_that_missed_a_restart`). The driver would have to use such logs only if every member has answered and no other has the certificates.
