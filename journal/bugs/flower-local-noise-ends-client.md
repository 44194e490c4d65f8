# Flower's `LocalDpMod` ended `run_client`

**Found by:** a model tester.

**Symptom:** Its noise made a small running variance negative, and `run_client` raised in round 4. With tied weights it raised in round 1, because each name got other noise.

**Cause:** Every `InvalidTensorError` counted as a mismatch that would recur.

**Fix:** The adapter raises a negative variance to 0. Skipping the round was rejected: a network with many dead channels would skip nearly all. The arrays of a tied tensor are averaged.

**Cost:** A Flower client that trains tied tensors separately is no longer refused, since its reply looks the same.

**Test:** `test_a_variance_that_noise_has_made_negative_becomes_0` and `test_tied_arrays_with_different_noise_are_averaged` in `python/tests/test_flower.py`.
