# A returning coordinator filled its own disk

- **Found by** a model tester.
- **Symptom.** A coordinator whose disk had 1.3 times its usual usage returned after `retained_rounds`. Its log waited for space, and it was not ready for 2 to 3 rounds.
- **Cause.** The maintenance copied all blobs of the missed rounds at once, without regard to the log. The expired ones are deleted only a round later, since the log entry of an unreferenced blob may be on its way.
- **Fix.** The maintenance copies a blob of an earlier round only if that leaves the space for the log and for one round. The current model and sum are always copied, and so is everything before a new disk gets its vote.
- **Not chosen.** Deleting the expired blobs at once: an order that is on its way may name an expired model, and a restart forgets its pin.
- **Test.** `failing_disks::returning_coordinator_copies_earlier_models_only_beside_the_reserved_space`.
- **Cost.** While its disk is that full, the earlier models have one copy less. The coordinator logs that, and raises `disk_error`.
