# Nodes allowed their bodies more memory than they had

**Found by:** a model reviewer, by reading.

**Symptom:** Under the Helm chart, a node took half of its worker's memory against a request of 4 GiB. Two nodes under one parent group's limit could each take half of it, and `memory.high` was ignored.

**Cause:** The chart set no limit, and a process cannot see its request. `sysinfo` pairs an ancestor's limit with the usage of the process's own group.

**Fix:** The chart's limit defaults to the request. A node reads each ancestor's limits against that group's usage.

**Test:** `limit_of_a_parent_group_counts_against_the_usage_of_that_group` in `crates/proofgate-node/src/ingest/body_memory.rs`, on files like the kernel's, and an assertion in `deploy/check.py`.

**Cost:** A pod that used more than its request must now request it, or set a limit.
