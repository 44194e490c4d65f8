# A module that was widened after its load submitted the rounding error

**Found by:** a model tester.

**Symptom:** Loaded in bfloat16, widened and trained by 1e-5, a module published 18 times that change.

**Cause:** The dtype of the load counted only while the values still fitted it.

**Fix:** The rounded start is subtracted from what `load_into` has rounded. Master weights can have either start if the process has the exact values too, so `submit` then asks for `training_dtype`, unless the error is under a tenth of the update.

**Failed attempt:** a regression of each tensor's change over its rounding error, to recognize a rounded start without a load. It assumed that training is independent of that error. Near a 16-bit checkpoint, the error is minus the change of the earlier rounds.
A model tester fine-tuned such a checkpoint in float32, and the published change was wrong by 29 to 74%.

**Test:** `test_a_module_that_is_widened_after_its_load_submits_no_rounding_error`, and the two tests after it in `python/tests/test_precision.py`.

**Open:** a program that rounds and widens the arrays itself before training, such as a Flower client, keeps the error: `test_known_issue_arrays_that_were_rounded_and_widened_before_training`.
