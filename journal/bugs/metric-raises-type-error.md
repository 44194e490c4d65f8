# A metric that is no number ended the guide's loop

**Found by:** a model tester.

**Cause:** `submit` called `float` on each metric, and the loop catches only `ProofgateError`.

**Fix:** `InvalidTensorError` names the metric, as it already did for NaN.

**Test:** `test_a_metric_that_is_no_number_is_named`.
