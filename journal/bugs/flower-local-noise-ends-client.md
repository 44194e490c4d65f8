# Flower's `LocalDpMod` ended `run_client`

**Found by:** a model tester.

**Symptom:** Its noise made a small running variance negative, and `run_client` raised in round 4. With tied weights it raised in round 1, because each name got other noise.

**Cause:** Every `InvalidTensorError` counted as a mismatch that would recur.

**Fix:** The adapter raises a negative variance to 0. Skipping the round was rejected: a network with many dead channels would skip nearly all. The arrays of a tied tensor are averaged.

**Found later** by another model tester:

- The clamp turned a scalar variance into a NumPy scalar, which Flower refused in the next round (`test_a_scalar_variance_can_be_kept`).
- The client got its excluded statistics back with their noise. In a frozen backbone that accumulated, until every round diverged. The adapter now keeps the local tensors that `LocalDpMod` receives (`test_local_noise_is_submitted_but_not_kept_in_excluded_statistics`). The changes of any other mod count as the client's own.

**Cost:** A Flower client that trains tied tensors separately is no longer refused, since its reply looks the same.

**Test:** `test_a_variance_that_noise_has_made_negative_becomes_0` and `test_tied_arrays_with_different_noise_are_averaged` in `python/tests/test_flower.py`.
