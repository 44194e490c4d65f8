# A low `max_records` revealed the largest bank's sums

**Found by:** a model that reviewed the code.

**Symptom:** By reading: two results with noise, one of them with a `max_records` that only one bank exceeds, differ by what that bank has clamped.

**Cause:** The admins chose the bound. A bank could not refuse by its count, which would reveal that.

**Fix:** A bank refuses a bound below its own `max_records_floor`, whatever its count. The default is the default bound, 30,000,000.

**Cost:** a query with noise and a lower `max_records` needs that key at each bank. A bank with more records than its floor is exposed as before, and so is a vector whose code accepts any `max_value`.

**Test:** `test_no_bank_clamps_its_sums_below_its_own_floor` in `python/tests/test_query_rounds.py`.
