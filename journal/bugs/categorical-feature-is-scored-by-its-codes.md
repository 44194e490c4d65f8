# XGBoost scored a categorical feature by its codes

**Found by:** a model tester.

**Symptom:** Trees were trained on a pandas `category` column of numbers. On that same data frame their ROC-AUC was 0.500 instead of 0.857, without an error.

**Cause:** The training binned the values, and XGBoost compares the codes 0, 1, 2 with the cuts.

**Fix:** `trees.answer` refuses a categorical feature of pandas, Polars or Arrow, and names `astype(float)`. A label may have that dtype.

**Rejected:** training on the codes. They differ between banks that have different categories.

**Cost:** such a program needs the conversion. XGBoost itself still takes a categorical column for a model that was trained on numbers.

**Test:** `test_a_categorical_feature_is_refused` in `python/tests/test_query_data.py`.
