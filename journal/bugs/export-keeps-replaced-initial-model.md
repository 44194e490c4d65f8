# An export kept a replaced initial model, and failed its verification

**Found by:** a model tester.

**Symptom:** The initial model was replaced after a first export, and had expired at the second. Every export succeeded, and `verify-export` refused it.

**Cause:** The manifest listed any file of round 0 that existed.

**Fix:** The commit of an export removes files of round 0 that are not those of the ordered initial model.

**Test:** `export::an_export_drops_an_initial_model_that_was_replaced_before_round_1` in the tests of operations.

**Cost:** Not measured.
