# A replacement under a lying leader lost the last rounds, or a confirmed order

- **Found by:** the simulation of the eviction, at seed 9424, which was then changed to allow it; and a model's review of one hacked site.
- **How it showed:** The leader publishes rounds with two of the three others. One of those is replaced, and the other loses its disk. The eviction then lost the last round's receipts and model or, after two rounds, failed until the operator copied the replaced member's files. Without any lost disk, the leader could open rounds without an order that those two had confirmed.
- **Cause:** The newcomer reported that it was ready once, at a time that the leader chose, and did not have to hold what came later. A majority of the old committee and one of the new then share only the liar.
- **Fix:** A signer approves a successor only with the `Attestation`s of a majority of that successor. Each states that its member has durably stored every earlier round, the latest model and the operators' chain. An order that comes after the signature is in no attestation, so a signer that has signed a successor confirms no order until that successor is in force, and then only to an operator who counts the new committee.
- **Rejected:** Asking former members in the eviction: a replaced coordinator exits once it is retired, which the liar can arrange. Requiring the newcomer's own attestation: a proposed committee cannot be cancelled, so its crash would stop the cluster.
- **A first version** ran the whole restore of blobs for each attestation. A model tester stopped the rounds with it for 39 s, when a silent member was asked for each blob that is lost everywhere, and for 44 s with a loop of orders, each of which restarted the hashing of a model of 500 MB. An attestation now only fetches the latest model if its file is missing (`attestation_awaits_the_latest_model_and_no_other_blob`). Earlier models and audit data follow in the background.
- **A model's review** found that a member confirmed an order for a committee that it had not recorded, so an eviction could ask the earlier one and drop the order. It now confirms only for the committee in its durable record (`order_is_confirmed_only_by_members_that_have_recorded_the_successor`). A model that was lost everywhere also blocked the change and its own rollback; an attestation needs no model that an order is about to replace (`rollback_ends_the_wait_for_a_model_that_cannot_be_attested`).
- **Still open:** A liar that keeps the earlier models and audit data from the newcomer, and retires the leaver at once, leaves them at one honest member. If that loses its disk, only the leaver's directory has them, from which [`audit salvage`](../salvage.md) exports them. Requiring them would let one blob that is lost everywhere block every change, and so every round (`known_issue_attestation_covers_every_retained_model`).
- **Why no rule closes that:** An attester could excuse a blob only once every member denies having it. But the liar denies it, and the leaver may be silent, which is the usual reason for a replacement. That view is the same as with a dead leaver and a blob that is lost everywhere, where the change must complete. The leaver cannot object either, since the three others are a majority without it.
- **Tests:** `eviction::replacement` in the simulation, and `committee_changes_only_once_a_majority_of_its_successor_has_attested` on real processes. The sweep no longer excuses any lost receipt or certificate, and copies no files.
- **Cost:** One more call per member between two rounds, once per change, and the download of the last model if a needed member lacks it. An order waits while a signed change completes. An operator's program of 0.3 names no committee, so it can still count a majority of the old one.
- **Checked by a model reviewer:** The argument holds for any rule that the coordinators apply alone. It assumes that a change must complete without the operator when a blob is lost everywhere. An order that names the excused blobs would close the gap, at the cost of a new operation, and of stalled rounds until it is given.
