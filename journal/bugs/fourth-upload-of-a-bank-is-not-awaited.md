# A bank's fourth concurrent upload was not awaited

**Found by:** a model tester.

**Symptom:** A bank uploaded to four tasks at once. The last was refused with `body_missing` while its bytes arrived.

**Cause:** A heartbeat listed three uploads per bank, which is the limit of one round, across all tasks.

**Fix:** The limit applies per bank and task.

**Test:** `heartbeat_lists_the_furthest_upload_of_three_bodies_per_bank_and_task` in `crates/proofgate-node/src/ingest/transfers.rs`.

**Cost:** None.
