# A running bank kept the statistics of a replaced model

**Found by:** a model tester.

**Symptom:** After `operator load-model`, a module had the new backbone's weights with the old one's excluded running statistics. Its outputs differed by 2.99. A Flower client got the same arrays.

**Cause:** "Loaded once" depended on the module alone.

**Fix:** One history per module or client has the digest of the published values of each kept tensor, which is loaded again when they change. Statistics under `keep_statistics` change in every round, so there the certificates of skipped rounds show whether the model was replaced.

**Cost:** with `keep_statistics`, one more call after the bank has skipped a round.

**Test:** `python/tests/test_replacement.py`.
