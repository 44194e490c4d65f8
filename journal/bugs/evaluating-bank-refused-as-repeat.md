# `report_metrics` was refused as a repeated update

**Found by:** a model tester.

**Symptom:** After a rollback, or in a second task from one file, banks that only evaluate were refused, and every round was aborted.

**Cause:** All their updates have one digest.

**Fix:** An update that changes no weight and no statistic is exempt. Including the metrics in the key was rejected: a deterministic evaluation would still be refused for good.

**Test:** `test_a_bank_reports_metrics_of_a_model_that_it_has_evaluated_before`.

**Cost:** Equal metrics can enter two sums of one model, as they already could beside fresh weights.
