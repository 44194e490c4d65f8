# Bodies fill the disk of the log

Found by a model tester. During an outage of the ingest nodes, bodies filled the coordinators' disks. They exited, and could not start again.

**Cause.** Bodies had no limit, a full disk ended the process, a start copied the log, and only a running process deletes bodies.

**Fix.** Bodies leave a reserve, which is computed from the roster and the model, since a fixed one is too large for small disks. A write to the log waits for space. A
start without space rewrites the log in place; with space it still copies, which a power loss cannot tear.

**Test.** `impaired_nodes::coordinators_without_space_*`, `record_file::tests`, and the dataplane's `body_that_would_take_reserved_space_is_refused`.

**Cost.** A coordinator reads its free space before each body.

Since [bodies stay in memory](../bodies-in-memory.md), no proof is copied out of a body file. The tests of the store are now in `crates/proofgate-dataplane/tests/body/{store,eviction,proofs}.rs`.
