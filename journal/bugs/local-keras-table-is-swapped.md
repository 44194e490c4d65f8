# A local Keras table was taken for the shared one

**Found by:** a model tester.

**Symptom:** The operator's local table had one row. A bank whose two tables had one shape and the other order published its customers as the merchants.

**Cause:** Only siblings of one shape had labels, but a local tensor can have any shape.

**Fix:** The model also records a full label, among the siblings of all shapes, for each local variable and each table. A bank compares both kinds, so files of release 0.5 keep their checks. Labelling every variable was rejected on paper: with names on one side only, it refuses right models.

**Test:** `test_a_local_keras_layer_of_another_shape_is_not_taken_for_a_shared_one`.

**Cost:** An existing file has no such label until it is written again from the Keras model.
