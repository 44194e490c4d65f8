# A `FlaxLayer` published a negative variance

**Found by:** a model tester.

**Symptom:** A Linen `BatchNorm` in `keras.layers.FlaxLayer` saw a constant column. The bank's variance was 1e-7, the published one -1.5e-5, and every prediction was NaN.

**Cause:** Keras names these variables `variable_N`. So the variance was averaged like a mean, whose quantization step can cross 0.

**Fix:** `write_initial_model` pairs the variables under the keys `mean` and `var` in the layer's `state`, and keeps their names. A further model tester showed that this must include lists, and the matrices of `nn.vmap`. State under other keys, as in Haiku, is refused until the operator declares its role (`test_other_state_of_a_wrapped_module_needs_a_role`). An existing model must be written again.

**Failed attempts:** finding the layer by the name of its class. On the JAX backend, every layer has a base class of that name. And naming the variables by their keys, with or without the layer's path:
two model testers showed that patterns in `skip` and `exclude` then missed them.

**Test:** `test_the_variance_of_a_wrapped_jax_module_is_a_variance` in `python/tests/test_keras.py`, with a stand-in for the layer, as the tests run Keras on PyTorch. The tester's script passes with the real one.

**Cost:** Not measured.
