# Keras variables with equal shapes were swapped

**Found by:** a model tester.

**Symptom:** A bank that created two named embeddings in another order trained one in the position of the other.

**Cause:** Keras variables match by position, since generated names depend on the process.

**Fix:** Equal names in another order are refused, after the generated numbers are removed. `skip` now also applies before positions are counted.

**Test:** `test_layers_in_another_order_are_refused` in `python/tests/test_keras.py`.
