# The retained proofs of one task stopped the uploads of all

**Found by:** a model tester.

**Symptom:** While one task had a round with `retain_proofs` on disks inside their reserve, a task without it stalled too.

**Cause:** A node reported one flag for all tasks, which removed it from the one placement.

**Fix:** A node lists the tasks whose bodies it cannot take. It is down only if those are all, and otherwise degraded, so it takes the others' bodies if the healthy nodes are too few. Whether bodies can be stored, and a bank's targets, depend on the task.

**Test:** `disks_without_space_for_the_proofs_of_one_task_take_the_bodies_of_another` in `crates/proofgate/tests/operations/task_disks.rs`.

**Cost:** None measured.
