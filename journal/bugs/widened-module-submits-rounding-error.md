# A module that was widened after its load submitted the rounding error

**Found by:** a model tester.

**Symptom:** Loaded in bfloat16, widened and trained by 1e-5, a module published 18 times that change.

**Cause:** The dtype of the load counted only while the values still fitted it.

**Fix:** The rounded start is subtracted. A regression of the change over the rounding error, on up to 4,096 values of a tensor, shows whether the start was rounded or exact, also for master weights and Flower clients. If it is unclear, the loaded module counts as rounded, and a copy takes the nearer start.

**Test:** `test_a_module_that_is_widened_after_its_load_submits_no_rounding_error` and `test_arrays_that_were_rounded_and_widened_before_training_are_recognized`.

**Cost:** One more copy of each trained tensor per `submit`. Without a load, a tensor of under 32 values keeps its error.
