# A query undid a later `configure`

**Found by:** a model tester.

**Symptom:** A `QueryTask` was opened with a `duration`, and an admin then set `min_participants = 4`. Its first query unset that without a message, and published the exact sum of 2 banks.

**Cause:** The task kept the whole settings that it had read, and ordered them at any later time.

**Fix:** It reads the task again before a query if the chain has moved, and derives the settings for the head that their order names.

**Cost:** one more read of the chain per query.

**Test:** `test_a_new_duration_undoes_no_other_setting` in `python/tests/test_query_rounds.py`.
