# An infinite feature got the score of the missing values

**Found by:** a model tester.

**Symptom:** Ratios of `x / 0` with a fraud rate of 0.024 scored 0.596.

**Cause:** A split between present and missing values was written as `value < f32::MAX`, which is false for infinity.

**Fix:** The file has the missing values on the left of the lowest finite float, so `inf` stays with the present ones. Only `-inf` is below that, and the training refuses it, as XGBoost's own does. The splits are unchanged, so stored sums give the same trees.

**Rejected:** the threshold `-1E39`, which XGBoost reads as `-inf`. It was the first fix, and scored every value as trained. But a model tester found that XGBoost's JSON dump of such a model, which converters read, does not parse. Two splits with finite thresholds would need a second copy of the subtree.

**Cost:** a bank with `-inf` in a feature must clip it. A `-inf` that occurs only in a prediction goes with the missing values at such a split.

**Test:** `test_extreme_features_score_as_their_bins` in `python/tests/test_query_data.py`.
