# An infinite feature got the score of the missing values

**Found by:** a model tester.

**Symptom:** Ratios of `x / 0` with a fraud rate of 0.024 scored 0.596.

**Cause:** A split between present and missing values was written as `value < f32::MAX`, which is false for infinity. No finite threshold has both infinities on one side.

**Fix:** The file has two splits at the lowest finite float. The first sends the missing values and `-inf` left. The second separates those two, and leads `-inf` to a copy of the present values' subtree. The training's splits are unchanged, so stored sums give the same scores.

| Tried before | Why it failed |
|---|---|
| The threshold `-1E39`, which XGBoost reads as `-inf` | It scored every value as trained. But a model tester found that XGBoost's JSON dump of such a model, which converters read, does not parse |
| Only the first split, and a training that refuses `-inf` | A `-inf` that occurred only in a prediction scored as missing. Release 0.5 had scored `-inf` correctly, so the refusal also broke programs with `log(0)` |

**Cost:** Such a split has three subtrees instead of two. The added nodes have no gain and a billionth of the cover, so `total_gain` and the SHAP values of other records stay. The importances `weight`, `gain` and `cover` count the added splits.

**Test:** `test_extreme_features_score_as_their_bins` in `python/tests/test_query_data.py`.
