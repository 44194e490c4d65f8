# A skipped tensor was published after a restore, or from a module that was frozen at its load

- **Found by:** a model tester.
- **How it showed:** A bank trained with `skip=["head.*"]` and saved a checkpoint. After a restore of the cluster, `proofgate submit` or a new Python process sent its head. The command also sent it without a restore, if the module was frozen during `load_into`.
- **Cause:** The records of loads are per cluster and task. And the command ignored each load into a frozen module, even the only one.
- **Fix:** Until a round of this cluster has loaded the model into a trainable module, the records of the same model and task name in the bank's other clusters apply too. Frozen loads count unless a trainable one hides them. A second tester got past the first version with a trainable load for scoring, and in Python with a read of one array. Now only a round's trainable load hides a round's frozen one (`test_a_skip_for_a_frozen_module_of_a_round_applies_to_a_copy`).
- **Rejected, on paper:** The records of all tasks, since two tasks can start from one file with different `skip`. Keeping the old records in force for good, since a bank that has changed its `skip` could then submit no file for that model.
- **Cost:** A program that scores with `skip` beside one that trains without the package needs its own state directory.
- **Tests:** `skip_applies_to_the_same_task_of_a_restored_cluster` and `skip_of_a_frozen_module_applies_unless_a_trainable_one_was_loaded`.
