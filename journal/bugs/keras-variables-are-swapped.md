# Keras variables with equal shapes were swapped

**Found by:** a model tester.

**Symptom:** A bank that created two named embeddings in another order trained one in the position of the other.

**Cause:** Keras variables match by position, since generated names depend on the process.

**Fix:** Equal names in another order are refused, after the generated numbers are removed. `skip` now also applies before positions are counted.

**Found later** by another model tester: Keras 2 lists a layer's frozen weights last, so freezing `dense_3` swapped it with `dense_4`. A layer that is frozen on one side only is now refused if its number shows that it has moved. Numbers alone are no reason: layers can be created in another order than they are connected.

**Tests:** `test_layers_in_another_order_are_refused` and `test_a_numbered_layer_that_freezing_has_moved_is_refused` in `python/tests/test_keras.py`.
