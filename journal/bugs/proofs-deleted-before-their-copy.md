# Retained proofs were deleted before they were copied

- **Found by** two model testers.
- **Symptom.** With `retain_proofs`, a disk that was full at the end of a round lost that round's proofs for good. Without any fault, the holders denied having them for
  up to a second after the round, and an export at that moment omitted them.
- **Cause.** `delete_ended` took the segment of bodies out of its index, copied the proofs, and deleted the file even if the copy had failed.
- **Fix.** It first frees the masked updates in place, which needs no space, then copies, and only then unlists and deletes the segment. A failed copy is truncated and
  repeated. The store refuses to open a certified round again.
- **Tests.** `failed_copy_keeps_the_proofs_and_erases_the_masked_updates`, `proofs_are_readable_while_they_are_copied`.
- **Cost.** One `fallocate` per body after a round with `retain_proofs`. Where the file system cannot free a range, the masked updates stay until the copy succeeds.

Since [bodies stay in memory](../bodies-in-memory.md), no proof is copied out of a body file. The tests of the store are now in `crates/proofgate-dataplane/tests/body/{store,eviction,proofs}.rs`.
