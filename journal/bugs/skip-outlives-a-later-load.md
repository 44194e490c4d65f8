# A `skip` outlived a later load of its module

**Found by:** a model tester. It came from [remembering the loads of freed modules](skipped-head-of-a-larger-module.md).

**Symptom:** A Keras model was loaded with `skip` in a round that was then aborted. The next rounds loaded it in full, and `submit(network.get_weights())` was refused until the model's hash changed.

**Cause:** The record of the first load stayed beside the second.

**Fix:** A module's load of a model replaces the record of its previous load of that model. A dict has no identity, so its `skip` still counts after an abort, and a copy is refused with the remedy.

**Test:** `test_a_later_load_of_a_module_replaces_its_skip` in `python/tests/test_equivalence.py`.
