# A `FlaxLayer` published a negative variance

**Found by:** a model tester.

**Symptom:** A Linen `BatchNorm` in `keras.layers.FlaxLayer` saw a constant column. The bank's variance was 1e-7, the published one -1.5e-5, and every prediction was NaN.

**Cause:** Keras names these variables `variable_N`. So the variance was averaged like a mean, whose quantization step can cross 0.

**Fix:** The state variables of a `JaxLayer` end in their keys in its `state`, unless they are frozen. An existing model must be written again.

**Failed attempts:** finding the layer by the name of its class. On the JAX backend, every layer has a base class of that name. And replacing the whole path: a model tester showed that
patterns such as `*private/*` then missed the state, and that the state of a frozen layer was no longer reset.

**Test:** `test_the_variance_of_a_wrapped_jax_module_is_a_variance` in `python/tests/test_keras.py`, with a stand-in for the layer, as the tests run Keras on PyTorch. The tester's script passes with the real one.
