# A retained proof that every node had misread once was deleted

- **Found by** a model that looked for [the same mistake](intact-file-stays-set-aside.md) in the body store.
- **Symptom.** All coordinators restart in an open round, and their reads of `bodies/` return wrong bits for a moment. After the round, no node has the proofs.
- **Cause.** A record that failed its check left the index for good, so its proof was not copied before the bodies were deleted.
- **Fix.** If no other node delivers a proof, the copier reads the discarded record again, and stores its proof if that matches the header.
- **Test.** `corruption::retained_proof_that_every_coordinator_has_misread_is_served_again`.
- **Cost.** One read per pass for each discarded proof that no node has.
