# A restarted bank was not told that its receipt was void

**Found by:** a model tester.

**Symptom:** A bank got its receipt and restarted its loop. The round was then aborted, and the bank logged nothing.

**Cause:** Only `iterate_rounds` logged an abort, for the rounds that it had yielded.

**Fix:** The library logs the same warning when it awaits the end of a submission from a round that it has not joined.

**Cost:** None. It fetches no further certificate, so a program that has read a later model before its loop is not warned.

**Test:** `test_an_abort_is_reported_after_a_restart` in `python/tests/test_bank.py`.
