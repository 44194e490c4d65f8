# Stacked layers drew the same dropout masks in every round

**Found by:** a model tester.

**Symptom:** With Flax NNX layers under `vmap` and `scan`, three rounds had one dropout mask.

**Cause:** Each random stream has one `count` per layer. Only integers with one element were counters, so it was frozen, and every load reset it.

**Fix:** A `U32` tensor whose last name component is `count` is a counter, whatever its shape. The model's file does not change.

**Test:** `test_a_tree_keeps_the_counters_of_stacked_layers` in `python/tests/test_equivalence.py`.

**Cost:** Not measured.
