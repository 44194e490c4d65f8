# A quantile of float32 amounts of 0.01 was 0

- **Found by:** a model tester.
- **How it showed:** The exact median of 600 amounts of 0.01 and 400 of 25 was 0.
- **Cause:** The nearest float32 is below the default `resolution` of 0.01.
- **Fix:** That value counts as the resolution. The buckets are unchanged, so stored sums give the same results.
- **Test:** `test_every_dtype_is_counted_exactly_or_refused`.
