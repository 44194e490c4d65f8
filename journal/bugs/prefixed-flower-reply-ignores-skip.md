# A Flower reply with a wrapper's prefix published a skipped table

**Found by:** a model tester.

**Symptom:** The `state_dict()` of `DataParallel` in a reply published a table in `skip`, and a local table was reset in every round.

**Cause:** `run_client` looked for its own arrays under the reply's exact names, and `submit` resolved the prefix afterwards.

**Fix:** The reply is renamed first, and passes the same `select_shared_tensors` as every other interface.

**Test:** `test_a_task_publishes_the_training_of_its_shared_tensors_only[flower]` in `python/tests/test_publication.py`.

**Cost:** Not measured.
