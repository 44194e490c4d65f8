# Retained proofs take the reserve

Found by a model tester. With `retain_proofs` and small disks, all coordinators filled up at once, and then took no order that would have freed space.

**Cause.** Only bodies left the space that is reserved for the log. The copies of retained proofs did not.

**Fix.** They do too. A proof that does not fit stays at its holders, and is copied once there is space.

**Test.** The dataplane's `copy_of_a_proof_that_would_take_reserved_space_is_refused`.

**Cost.** While the coordinators have raised `disk_error` for their reserve, new proofs have only their holders' copies.

Since [bodies stay in memory](../bodies-in-memory.md), no proof is copied out of a body file. The tests of the store are now in `crates/proofgate-dataplane/tests/body/{store,eviction,proofs}.rs`.
