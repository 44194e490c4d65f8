# Spills took the disk space that results needed

**Found by:** a model tester. A model reviewer found the other two ways by reading.

**Symptom:** All banks of a further task got receipts, no coordinator could write the result, and the round stayed sealed.

**Cause:** The reserve covered the current model of the default task. It omitted the other tasks and an ordered model, and an ingest node on a coordinator's file system kept none.

**Fix:** The reserve is the sum over all tasks that have not ended, each with the larger of its current and its ordered model. A coordinator reports it with the id of its file system, and an ingest node of its site with the same id keeps it too.

**Test:** `coordinator_and_the_ingest_node_on_its_file_system_reserve_space_for_the_results_of_a_further_task` in `crates/proofgate/tests/operations/task_disks.rs`. The ordered model has no test.

**Cost:** A paused task keeps its reserve. Machines of one site that were cloned from one image can have the same id, and then keep a reserve that they do not need.
