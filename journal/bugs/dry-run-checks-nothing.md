# `configure --dry-run` approved values that `configure` refuses

**Found by:** a model tester.

**Symptom:** `l2_bound = -1` and `bits = 32` were printed as changes.

**Cause:** Only the cluster checked the values.

**Fix:** A dry run calls the same checks, except those of the capacity for the loaded model and roster, which need the replicated state.

**Test:** `bad_input::invalid_models_and_settings_are_refused` in the tests of operations.

**Cost:** Not measured.
