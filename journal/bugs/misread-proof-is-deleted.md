# A retained proof that every node had misread once was deleted

- **Found by** a model that looked for [the same mistake](intact-file-stays-set-aside.md) in the body store.
- **Symptom.** All coordinators restart in an open round, and their reads of `bodies/` return wrong bits for a moment. After the round, no node has the proofs.
- **Cause.** A record that failed its check left the index for good, so its proof was not copied before the bodies were deleted.
- **Fix.** If no other node delivers a proof, the copier reads the discarded record again, and stores its proof if that matches the header.
- **Test.** `corruption::retained_proof_that_every_coordinator_has_misread_is_served_again`.
- **Cost.** One read per pass for each discarded proof that no node has.

## At the end of a round

A node copied each proof out of its body unchecked, and deleted the bodies. If every holder misread a proof then, it was lost. A record whose header was misread, or that an earlier wrong read had discarded, was skipped without an alarm.

- **Fix.** The copy is checked against the header's digests, and the header against the index. A mismatch takes the path of a read error: an alarm, a peer's copy if the node is a coordinator, and another read after each round. The file stays until every proof has a copy or the round expires.
- **Rejected.** Passing the round's parameters to the store, for `open_proof`. An ingest node that restarts after the round does not have them. `Header::matches_proof` finds the end of the commitment by its digest instead.
- **Cost.** One hash per retained proof. The masked updates in a kept file are erased first; on a file system that cannot free a range they stay until the round expires.
- **Test.** `wrong_read_at_the_end_of_a_round_loses_no_proof`.

Since [bodies stay in memory](../bodies-in-memory.md), no proof is copied out of a body file, and `Header::matches_proof` is removed. The tests of the store are now in `crates/proofgate-dataplane/tests/body/{store,eviction,proofs}.rs`.
