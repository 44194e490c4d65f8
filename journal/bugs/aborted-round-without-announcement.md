# A round that an eviction aborted at its opening had no announcement

- **Found by:** a model's check of the promises, once, 50 ms after an opening.
- **How it showed:** `audit fetch` failed with a message about a submission, and `load` and `run-rounds` exited.
- **Cause:** One signer's promise suffices for an eviction to abort the round, but the restored state keeps only announcements that a majority has signed.
- **Fix:** After the settlement, the members sign the announcement that the certificate names (`SignAnnouncement`). That promises nothing new, since a majority has ended the round with it. An optional announcement would have changed the audit bundle and every reader.
- **Limit:** The step is skipped if no log holds the announcement, or if it names orders from a fork, which its signatures would then select. Both need a lying leader or a lost disk. `audit fetch` then names the cause, and `load` still exits.
- **Tests:** `unannounced_rounds` on real processes, and `eviction::answers` in the simulation. `known_issue_round_that_no_log_holds_is_aborted_with_its_announcement` shows the limit: a signer's record has only the digest.
- **Cost:** One more call per member, only in such an eviction.
