# A skipped head was published with the module around the loaded one

**Found by:** a model tester.

**Symptom:** After `load_into(network.body, skip="head.*")`, `submit(network)` sent the bank's private head. So did a dict that was loaded through another `Model` object of the same model.

**Cause:** A skipped name that the loaded module lacked was replaced only if the weights lacked it too. The loads into dicts were known to their `Model` alone.

**Fix:** Such a name is submitted only if a disjoint submodule has loaded it. The loads into dicts are kept by the model's hash, for the last 8 models.

**Cost:** copied weights are refused if they may also be those of a second module that has loaded the head.

**Test:** `test_a_module_submits_what_its_submodules_have_loaded`, `test_a_copy_of_a_partly_loaded_module_or_of_another_is_refused` and `test_a_private_head_of_a_tree_is_not_submitted_through_another_model_object` in `python/tests/test_equivalence.py`.
