# A bank that reached no ingest node tried one coordinator in time

**Found by:** a model tester. It is the cause of `simulate --random 6042`.

**Symptom:** If the preferred coordinator answered with an error, as a drained one does, 1 to 3 of 32 banks got `body_missing`.

**Cause:** The other coordinators came after all ingest nodes, at doubling delays, and a node that had answered with an error was not asked again.

**Fix:** After two silent nodes, the role with fewer silent ones goes first. The error of a coordinator shows that the bank reaches them, so the others get no doubling delay. A stalled upload asks an unavailable node again after its backoff.

**Test:** `error_of_the_preferred_coordinator_leads_to_the_next_one_at_once` and the two after it, in `crates/proofgate-core/src/flow/resumable_upload/tests.rs`. The tester's script passes, and so did three runs of seed 6042.

**Cost:** A few more queries during a stall, on connections that exist. Nothing changes while no node answers.
