# A `skip` outlived a later load of its module

**Found by:** a model tester. It came from [remembering the loads of freed modules](skipped-head-of-a-larger-module.md).

**Symptom:** A Keras model was loaded with `skip` in a round that was then aborted. The next rounds loaded it in full, and `submit(network.get_weights())` was refused until the model's hash changed.

**Cause:** The record of the first load stayed beside the second.

**Fix:** Once a round's model has been loaded, the records of loads through earlier rounds' models no longer count.

**Failed attempt:** any later load of a module replaced its record. A model tester showed that a copy from before that load then published a private head, within one round.

**Test:** `test_a_skip_counts_in_its_round_and_not_after_an_abort` in `python/tests/test_equivalence.py`.

**Cost:** Not measured.
