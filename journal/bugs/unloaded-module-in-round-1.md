# A module that was never loaded got a receipt in round 1

**Found by:** a model tester.

**Symptom:** Its random weights replaced a trained model.

**Cause:** Round 1 was exempt, since a module can have the operator's initial file.

**Fix:** Round 1 has the rule of all others, as the guide states. A test of the distance to the model was rejected: it passes a public checkpoint in place of a fine-tuned model.

**Test:** `test_a_module_that_was_never_loaded_is_refused_in_round_1`.

**Cost:** A bank that fills its module from the operator's file must call `load_into` in round 1 too.
