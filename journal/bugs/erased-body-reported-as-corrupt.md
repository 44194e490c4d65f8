# An erased body was reported as corrupt

Found by a model tester. With `retain_proofs`, an ingest node whose disk hung past the end of a round raised `corrupt_body`, although no byte was corrupted.

**Cause.** At the end of a round, a node frees the masked updates in place, and then copies the proofs. A reader that outlasted the round saw zeros, and discarded the record. If the copy had not been made yet, that node
also lost the proof.

**Fix.** No record is discarded once the erasure of its segment has started. Whoever fetches a proof checks it against its header.

**Test.** `store::read_of_an_erased_masked_update_raises_no_alarm_and_keeps_the_proof`.

**Cost.** None.

Since [bodies stay in memory](../bodies-in-memory.md), no proof is copied out of a body file. The tests of the store are now in `crates/proofgate-dataplane/tests/body/{store,eviction,proofs}.rs`.
