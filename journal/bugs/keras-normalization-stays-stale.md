# Keras kept an old `Normalization` layer after `load_into`

**Found by:** a model tester.

**Symptom:** On JAX and TensorFlow, `predict` differed from the published model by about 1, although `get_weights()` showed the published values.

**Cause:** The traced functions embed the layer's constants.

**Fix:** `load_into` drops the traced functions of a model with such a layer.

**Cost:** such a model is traced again in every round.

**Test:** `test_the_functions_that_have_embedded_a_normalization_are_traced_again` in `python/tests/test_keras.py`.
