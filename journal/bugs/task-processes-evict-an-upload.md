# A bank's idle task processes evicted its upload

**Found by:** a model tester.

**Symptom:** A bank had 24 processes that waited for paused tasks. They opened 70 connections per second, its one upload got a sixth of the link, and it was refused with `body_missing`.

**Cause:** A bank's eight connections per node were for all its tasks, and each evicted process reconnected at once.

**Fix:** A bank gets its limits on connections, on concurrent requests and on their rate again for each further task that it calls.

**Test:** `bank_gets_its_limit_on_connections_for_each_task` in `crates/proofgate/tests/operations/task_disks.rs`.

**Cost:** A hostile bank's share grows with the tasks whose ids it knows.
