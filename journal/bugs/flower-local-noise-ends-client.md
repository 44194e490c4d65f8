# Flower's `LocalDpMod` ended `run_client`

**Found by:** a model tester.

**Symptom:** Its noise made a small running variance negative, and `run_client` raised in round 4.

**Cause:** Every `InvalidTensorError` counted as a mismatch that would recur.

**Fix:** The adapter raises a negative variance to 0. Skipping the round was rejected: a network with many dead channels would skip nearly all.

**Test:** `test_a_variance_that_noise_has_made_negative_becomes_0` in `python/tests/test_flower.py`.
