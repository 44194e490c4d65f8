# `submit` applied the `skip` of another task

**Found by:** a model tester.

**Symptom:** One module served two tasks from one file. The first published the head that it had skipped, and lost its own.

**Cause:** The module's last load was selected by the model's hash alone.

**Fix:** Loads are kept per task. A trained tensor that another task has loaded last is refused, as it already was once the two models differed. So is a tensor that one task declares local and another shares.

**Test:** The rounds with two tasks in `python/tests/test_publication.py`, `test_a_tensor_that_another_task_has_loaded_from_the_same_file_is_refused` and `test_a_tensor_that_one_task_declares_local_is_not_shared_in_another`.

**Cost:** Not measured.
