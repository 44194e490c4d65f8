# A retained proof that every node had misread once was deleted

- **Found by** a model that looked for [the same mistake](intact-file-stays-set-aside.md) in the body store.
- **Symptom.** All coordinators restart in an open round, and their reads of `bodies/` return wrong bits for a moment. After the round, no node has the proofs.
- **Cause.** A record that failed its check left the index for good, so its proof was not copied before the bodies were deleted.
- **Fix.** If no other node delivers a proof, the copier reads the discarded record again, and stores its proof if that matches the header.
- **Test.** `corruption::retained_proof_that_every_coordinator_has_misread_is_served_again`.
- **Cost.** One read per pass for each discarded proof that no node has.

## Open

At the end of a round, a node copies each proof out of its body unchecked, and deletes the bodies. If its reads are wrong at that time, its copy is lost. The next start finds that, and fetches a peer's.
A proof is lost for good only if every coordinator holds it within a body, and all misread it then. Models, receipts and the other audit data are not affected.

- **Not tried.** Checking each copy, and keeping the bodies if one fails. A really corrupt body would then keep the round's masked updates on a file system that cannot free a range.
- **Test.** `known_issue_wrong_read_at_the_end_of_a_round_loses_a_proof`.
