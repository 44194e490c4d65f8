# Corrupt copies counted as stored, so single faults in turn lost a published model

- **Found by** a model tester.
- **Symptom.** Two of three coordinators returned in turn with a flipped bit in each file, rejoined and were ready. After the third had lost its disk, `model get --round 1` failed.
- **Cause.** Only the current model and sum were hashed. Any other blob only had to exist, even on a disk whose log was corrupt, so a corrupt one was replaced only if somebody read it.
  The attestation for a new committee had the same check, and a corrupt retained proof was never replaced.
- **Fix.** Each blob that is on the disk at a start is hashed once: before a rejoining coordinator votes, before it attests that model, and otherwise at 64 MiB per pass of the maintenance.
  The copier of proofs checks those of each round in its first pass. The first version missed the proofs within the open round's bodies, which a second tester showed (`corrupt_proof_of_a_round_that_was_open_at_the_start_is_discarded`).
  The second version took a read error for corruption, so a transient one at all nodes deleted those proofs with their bodies. A third tester showed that. An unreadable body is now kept, unchecked (`read_error_at_the_start_loses_no_proof_of_the_open_round`).
  An unreadable proof of an ended round is copied from a peer, or [from its own record](misread-proof-is-deleted.md) once that can be read.
- **Tests.** `coordinator_that_rejoins_replaces_its_corrupt_blob_before_it_votes`, `corrupt_blob_that_nobody_reads_is_replaced_after_a_restart`, `corrupt_retained_proof_is_replaced_after_a_restart`, `corrupt_model_file_is_replaced_before_its_attestation`.
- **Cost.** Every start reads all retained data once. A file that decays while its coordinator runs is still found only by a read or by the next start.

Since [bodies stay in memory](../bodies-in-memory.md), no proof is copied out of a body file. The tests of the store are now in `crates/proofgate-dataplane/tests/body/{store,eviction,proofs}.rs`.
