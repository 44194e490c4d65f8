# A round that an eviction aborted at its opening had no announcement

- **Found by:** a model's check of the promises, once, 50 ms after an opening.
- **How it showed:** `audit fetch` failed with a message about a submission, and `load` and `run-rounds` exited.
- **Cause:** One signer's promise suffices for an eviction to abort the round, but the restored state keeps only announcements that a majority has signed.
- **Fix:** After the settlement, the members sign the announcement that the certificate names (`SignAnnouncement`). That promises nothing new, since a majority has ended the round with it. An optional announcement would have changed the audit bundle and every reader.
- **After a lost disk or a fork:** The signer's record now keeps the announcement, not only its digest. If it [cannot have a majority](open-aborted-round-lacks-announcement.md), no bank has joined that round, so it opens again instead of being aborted.
- **Tests:** `unannounced_rounds` on real processes, and `eviction::answers` in the simulation. Every seed of the sweep requires the last round's announcement.
- **Cost:** One more call per member, only in such an eviction. Each write of the signer's record includes the announcement.
