# Keras variables with equal shapes were swapped

**Found by:** a model tester.

**Symptom:** A bank that created two named embeddings in another order trained one in the position of the other.

**Cause:** Keras variables match by position, since generated names depend on the process.

**Fix:** Equal names in another order are refused, after the generated numbers are removed. `skip` now also applies before positions are counted.

**Test:** `test_layers_in_another_order_are_refused` in `python/tests/test_keras.py`.

**Cost:** Not measured.

## Open

A layer of Keras 2 lists its frozen weights last. A model tester froze `dense_3` within a custom layer, and it was swapped with `dense_4`. `test_known_issue_a_numbered_layer_that_freezing_has_moved_is_refused` shows it.

**Failed attempt** (9df503d): a frozen layer was refused if the order of the numbers showed that it had moved. That refused ordinary transfer learning, where a new `dense` follows a saved `dense_4`.
