# A checkpoint of the open round was refused after a restart

**Found by:** a model tester.

**Symptom:** A restarted process, and one that submits a worker's `state_dict()`, got `InvalidTensorError`. Release 0.4 gave receipts.

**Cause:** Only the reads of the submitting process counted.

**Fix:** The state directory records loads, and a record only ever admits weights. It has the load's `skip` and adapter, since the restarted process would otherwise publish a private head. Counting every read of an array failed: a process that had only evaluated the end of a round admitted a random module in the next.

**Failed attempts:** a model tester broke the first version twice. It applied any record to a process without a load of its own, so the `skip` of a scoring process discarded a Flower client's training. And a later round's record replaced
an earlier one, so after an abort a monitor's load hid the `skip` of a checkpoint. Records now apply only to a process that has read nothing, and none replaces another. The last two tests of `python/tests/test_provenance.py` show both.

**Test:** `test_a_restarted_process_submits_its_checkpoint_with_the_skip_of_the_load`.

**Cost:** One small synced file per distinct load. After another process has loaded the round's model, an older checkpoint gets a warning and a receipt, as plain arrays do.
