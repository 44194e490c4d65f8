# A skipped head was published with the module around the loaded one

**Found by:** a model tester.

**Symptom:** After `load_into(network.body, skip="head.*")`, `submit(network)` sent the bank's private head. So did a dict that was loaded through another `Model` object of the same model.

**Cause:** A skipped name that the loaded module lacked was replaced only if the weights lacked it too. The loads into dicts were known to their `Model` alone.

**Fix:** Such a name is submitted only if a disjoint submodule has loaded it. Weights that are not linked to a load by identity or memory are refused if they have such a name, or one that the bank has skipped through another `Model` object of the same model. The loads into dicts are kept for that, for the last 8 models.

**Failed attempt:** the first fix applied those loads to unlinked weights, and across the banks of a process. A model tester showed that the load of an unrelated encoder then discarded a trained head, and that a copy of a module still published a private one.

**Second gap:** another model tester showed that the head was still published if the loaded module had been freed, since its load went with it. A module's load with `skip` is now kept like that of a dict, and a load through another `Model` can only add to the refused names.

**Cost:** such copies are refused, also where sending all of them was right.

**Test:** `test_a_module_submits_what_its_submodules_have_loaded`, `test_a_copy_of_a_partly_loaded_module_or_of_another_is_refused` and `test_a_copy_is_refused_after_a_skip_through_another_model_object` in `python/tests/test_equivalence.py`.
