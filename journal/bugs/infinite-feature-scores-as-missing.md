# An infinite feature got the score of the missing values

**Found by:** a model tester.

**Symptom:** Ratios of `x / 0` with a fraud rate of 0.024 scored 0.596.

**Cause:** A split between present and missing values was written as `value < f32::MAX`, which is false for infinity.

**Fix:** The file has the missing values on the left of `-1E39`. That is valid JSON, XGBoost reads it as `-inf`, and no value is below it. The training is unchanged, so stored sums give the same trees.

**Rejected:** refusing infinite values, which leaves predictions wrong and reveals a record; and the threshold `f32::MIN`, which moves the error to `-inf`.

**Cost:** none.

**Test:** `test_extreme_features_score_as_their_bins` in `python/tests/test_query_data.py`.
