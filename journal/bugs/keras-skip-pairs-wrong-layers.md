# `skip` paired the wrong layers of a Keras model

**Found by:** a model tester.

**Symptom:** The model had the layers first, second and head, and the bank own, first and second. With own and head in `skip`, first got the weights of second, and its update was published there.
And where the bank's generated names started at `dense_1`, a pattern for the model's `dense_2` also skipped the bank's layer of that name, whose training was dropped.

**Cause:** Skipped tensors were removed before the pairing by position only if the two sides had different counts.

**Fix:** If `skip` matches other positions on each side, the remaining tensors are paired if their names are equal. Otherwise `load_into` raises `InvalidTensorError`.
A second model tester showed two gaps, which are refused too: a skipped name that has another position on each side, and the list of `get_weights()` with a layer that only the bank has.

**Test:** `test_a_skipped_layer_on_each_side_shifts_no_other_layer` and `test_a_pattern_that_matches_another_position_on_each_side_is_refused` in `python/tests/test_keras.py`.

**Cost:** Not measured.
