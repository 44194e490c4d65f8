# The same weights with another metric were "another update"

**Found by:** a model tester.

**Symptom:** A repeated evaluation, or a second rank, got `AlreadySubmittedError`.

**Cause:** The only stored digest covered the metrics.

**Fix:** Version 2 of the record also has a digest without them. Other metrics cause a warning.

**Test:** `stored_outcomes::the_same_weights_with_other_metrics_get_the_same_receipt` in the client's tests.

**Cost:** Not measured.
