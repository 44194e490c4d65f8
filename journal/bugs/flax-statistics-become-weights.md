# Running statistics in a list of Flax leaves were trained

**Found by:** a model tester.

**Symptom:** Their variances fell below 0, and the published model answered NaN.

**Cause:** JAX sorts the leaves, so mean, variance, bias and scale looked like a bias, a scale and an offset. A tuple as a key became a name that no rule matched.

**Fix:** A vector counts as a scale only after a matrix; otherwise the list is refused. The parts of a tuple are joined with dots.

**Test:** `test_the_statistics_of_a_flattened_tree_are_not_trained` in `python/tests/test_equivalence.py`.

**Cost:** Not measured.
