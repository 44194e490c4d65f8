# Trees gave one score for all records under a decimal comma

**Found by:** a model tester.

**Symptom:** After `setlocale(LC_ALL, "de_DE.UTF-8")`, three values scored 0.396 each, instead of 0.169, 0.370 and 0.732.

**Cause:** `json!` widens an `f32`, so 0.3 was written as 0.30000001192092896. XGBoost parses so many digits with `strtof`, which follows the locale.

**Fix:** A formatter writes every float of the file as XGBoost does, with the shortest digits of an `f32`.

**Cost:** a model that is rebuilt from an older export has other bytes than the file of that time.

**Test:** `test_xgboost_reads_the_model_without_the_locale` in `python/tests/test_query_data.py`.
