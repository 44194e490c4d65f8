# A checkpoint of the open round was refused after a restart

**Found by:** a model tester.

**Symptom:** A restarted process, and one that submits a worker's `state_dict()`, got `InvalidTensorError`. Release 0.4 gave receipts.

**Cause:** Only the reads of the submitting process counted.

**Fix:** The state directory records loads, and a record only ever admits weights. It has the load's `skip` and adapter, since the restarted process would otherwise publish a private head. Counting every read of an array failed: a process that had only evaluated the end of a round admitted a random module in the next.

**Test:** `test_a_restarted_process_submits_its_checkpoint_with_the_skip_of_the_load`.

**Cost:** One small synced file per distinct load. After another process has loaded the round's model, an older checkpoint gets a warning and a receipt, as plain arrays do.
