# A returning coordinator could fill its own disk

- **Found by** a model tester.
- **Symptom.** A coordinator whose disk had 1.3 times its usual usage returned after `retained_rounds`. Its log waited for space, and it was not ready for 2 to 3 rounds. It recovered by itself in every run.
- **Cause.** The maintenance copies all blobs of the missed rounds at once, without regard to the log. The expired ones are deleted only a round later, since the log entry of an unreferenced blob may be on its way.
- **Tried, and undone** (`e2ebc52`). Copying an earlier blob only if that leaves the space for the log and for one round. The coordinator stayed ready. But a disk that was always below that reserve never got the
  missed rounds, nor a replacement for a corrupt file, and another tester lost a model through single faults in turn.
- **Rejected.** Deleting every unreferenced blob at once: an order that is on its way may name an expired model, and a restart forgets its pin.
- **Fix.** The blobs that its stored state had retained count as marked by an earlier collection, if at least two rounds have ended since that state. A whole round then lies between the two, as between any two collections. So the first pass deletes what has expired, and then copies. A model that was stored for an order is not among those blobs.
- **What remains.** The frozen file of a model that has expired with all its versions stays for one more round.
- **Test.** `returning_coordinator_deletes_expired_models_before_it_copies_the_missed_ones`. The earlier expected failure demanded that nothing be copied into the reserve, which is the undone attempt.
