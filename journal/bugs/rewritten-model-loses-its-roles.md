# `write_initial_model` dropped the roles of a `Model`

**Found by:** a model tester.

**Symptom:** A task that started from a fetched model loaded and published the table that had been local.

**Cause:** The `Model` was read as a plain mapping.

**Fix:** It is encoded again with its own annotations and its current arrays. Its arrays and the modules that it has loaded are marked, and copies are recognized by a sample of a local and a trained tensor. Those are refused until the operator declares a role.

**Test:** `test_a_rewritten_model_keeps_its_roles_and_takes_its_changed_arrays` and `test_weights_from_a_model_need_a_role_for_its_local_tensor`.

**Cost:** A file that another library has rewritten in another process still loses its roles.
