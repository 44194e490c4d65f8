# A Flower client's training score was certified as its evaluation

**Found by:** a model tester.

**Symptom:** `evaluate` raised, and the round's report had the `auc` that `fit` had measured on its training rows.

**Cause:** The metrics of both replies were merged, with the evaluation last.

**Fix:** A round whose evaluation fails reports no metric, since its names are unknown. A name that an evaluation has ever returned is never taken from training.

A client whose first evaluations succeeded without the name, as without a positive row, still reported the training value under it. The replies do not show which is meant. So a client that evaluates now reports a metric of its training only if the name
matches `training_metrics`, by default `*train*`.

**Cost:** Any other metric of the training is left out, with a warning, until the bank lists it.

**Test:** `test_a_training_score_does_not_replace_a_missing_evaluation`.
