# Open: a returning coordinator can fill its own disk

- **Found by** a model tester.
- **Symptom.** A coordinator whose disk had 1.3 times its usual usage returned after `retained_rounds`. Its log waited for space, and it was not ready for 2 to 3 rounds. It recovered by itself in every run.
- **Cause.** The maintenance copies all blobs of the missed rounds at once, without regard to the log. The expired ones are deleted only a round later, since the log entry of an unreferenced blob may be on its way.
- **Tried, and undone** (`e2ebc52`). Copying an earlier blob only if that leaves the space for the log and for one round. The coordinator stayed ready. But a disk that was always below that reserve never got the
  missed rounds, nor a replacement for a corrupt file, and another tester lost a model through single faults in turn.
- **Not tried.** Deleting the expired blobs at once: an order that is on its way may name an expired model, and a restart forgets its pin.
- **Test.** `known_issue_returning_coordinator_copies_earlier_models_into_the_reserved_space`.
