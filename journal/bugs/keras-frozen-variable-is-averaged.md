# A frozen Keras variable became a running statistic

**Found by:** a model tester.

**Symptom:** One bank moved an unnamed frozen kernel by an L2 norm of 16, with `l2_bound = 0.1`.

**Cause:** Any name with the substring "var" or "mean" counted, and Keras' default name is "variable".

**Fix:** Only a variable that was created as non-trainable can be a statistic, and its whole name is matched.

**Test:** `test_a_variable_that_nothing_changes_is_frozen` in `python/tests/test_keras.py`.

**Cost:** Not measured.
