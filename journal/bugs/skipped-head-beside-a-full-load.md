# A skipped head was published beside a full load

**Found by:** a model tester.

**Symptom:** A private head was submitted, with a receipt, in two cases. A reference was loaded in full, `skip` was used under other names (Flax's `params`, or a `DataParallel`), and a copy was submitted.
Or a module was loaded in full, then its submodule with `skip`, and the module was submitted.

**Cause:** `submit` ignored a load whose names differed from the submitted ones, and every other load once it had found that of the submitted module.

**Fix:** Both kinds of load add to the names for which `submit` refuses the weights. A load into a submodule or a wrapper counts if it came after that of the module.

**Failed attempt:** looking for such loads in `submit`. A model tester showed that this missed freed wrappers, wrappers with a parameter, `state_dict()` and Keras. `load_into` now records them.

A third model tester showed the reverse: after a load with `skip`, a wrapper loaded the head in full, and its training was dropped. That is refused too.

**Cost:** such weights are refused, also where sending all of them was right. Loading the trained module last, and passing it, is always accepted.

**Test:** `test_a_copy_is_refused_after_a_skip_under_other_names` and `test_a_loaded_module_is_refused_after_a_skip_for_its_tensors` in `python/tests/test_equivalence.py`.
