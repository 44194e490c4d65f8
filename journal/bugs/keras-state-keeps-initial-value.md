# A Keras variable that is neither trained nor a statistic kept its initial value

**Found by:** a reading of the journal.

**Symptom:** The vector of `SpectralNormalization` was frozen, and so was reset in every round.

**Cause:** Keras does not mark which non-trainable variables its layers change.

**Fix:** Such a variable counts like a buffer of PyTorch if the code of its layer's `call`, or of a method or function that this names, has an assignment.

**Rejected:** treating every non-trainable variable as state would let banks change constants. A trial forward pass needs inputs, which a subclassed model does not declare.

**Assignments elsewhere,** as in a callback, cannot be seen when the model is written. `submit` refuses such a variable once it has changed, in the model or in its list of weights, and names the remedies: a declared role, or `skip`. At first it only warned, and not for a list.

**Cost:** A callback that sets the variable anew in every round, such as a schedule, needs `skip` too.

**Bare arrays,** as from a Flower client, do not show which frozen array is state. So every change of one is refused, after `LocalDpMod`'s noise is taken out. `run_client` has two answers: `skip` keeps the client's values, and `reset` discards them. A client that trains excluded parameters now needs `reset` (`test_a_changed_frozen_array_is_refused_unless_it_is_skipped_or_reset`, `test_a_changed_frozen_variable_is_refused_without_load_into`).

**Tests:** `test_a_variable_that_its_layer_assigns_is_submitted` and `test_a_frozen_variable_that_a_callback_assigns_is_refused_unless_skipped` in `python/tests/test_keras.py`.
