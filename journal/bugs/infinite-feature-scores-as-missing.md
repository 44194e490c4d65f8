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
With six features whose missing values all predict the label, three trees of depth 6 had 437 to 485 nodes, where XGBoost's own have 115, and `weight` was 2.8 to 4.5 times XGBoost's. The copies nest: a model tester got 72,509 nodes instead of 1,563 at depth 10, and 48.8 MB for 20 trees. Without nested copies, a record with two values of `-inf` would score wrongly. Against the earlier file, the scores of finite values were equal, and SHAP values within 2e-7.

**Test:** `test_extreme_features_score_as_their_bins` in `python/tests/test_query_data.py`.
