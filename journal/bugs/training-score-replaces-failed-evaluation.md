# A Flower client's training score was certified as its evaluation

**Found by:** a model tester.

**Symptom:** `evaluate` raised, and the round's report had the `auc` that `fit` had measured on its training rows.

**Cause:** The metrics of both replies were merged, with the evaluation last.

**Fix:** A round whose evaluation fails reports no metric, since its names are unknown. A name that an evaluation has ever returned is never taken from training.

**Limit:** A client whose first evaluations succeed without the name reports the training value under it.

**Test:** `test_a_training_score_does_not_replace_a_missing_evaluation`.
