# A tensor in `skip` was submitted

**Found by:** a model tester.

**Symptom:** A bank's private head replaced the shared one. With another shape, every `submit` failed after training.

**Cause:** `load_into` remembered skipped names only if one side lacked them.

**Fix:** The record of the load has every skipped name, and `submit` sends the model's verified values for them. `load_into` also takes the verified values now, and not the arrays that the caller may have changed.

**Test:** `test_a_module_computes_the_model_and_submits_its_training` in `python/tests/test_equivalence.py`. Also `test_a_private_head_of_another_shape_is_not_submitted`.

**Cost:** Not measured.
