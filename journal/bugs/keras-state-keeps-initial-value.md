# A Keras variable that is neither trained nor a statistic kept its initial value

**Found by:** a reading of the journal.

**Symptom:** The vector of `SpectralNormalization` was frozen, and so was reset in every round.

**Cause:** Keras does not mark which non-trainable variables its layers change.

**Fix:** Such a variable counts like a buffer of PyTorch if the code of its layer's `call`, or of a method or function that this names, has an assignment.

**Rejected:** treating every non-trainable variable as state would let banks change constants. A trial forward pass needs inputs, which a subclassed model does not declare.

**Still open:** an assignment in a callback, or in a function of another module, is not seen when the model is written. `submit` warns once such a variable has changed, and names the remedies: a name that starts with `running_`, or `skip`. `test_known_issue_a_variable_that_a_callback_assigns_is_submitted` shows it.

**Test:** `test_a_variable_that_its_layer_assigns_is_submitted` in `python/tests/test_keras.py`.
