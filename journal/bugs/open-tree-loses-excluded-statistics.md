# A nested dict loses its excluded running statistics

**Open.** Found by a model tester. The operator excluded the running statistics, so that each bank keeps its own. A Flax bank's mean of 50 was reset to 0 by every `load_into`, and its outputs were off by 98.
The published model is not affected by the reset itself.

**Causes.**

1. Without `keep_statistics=True`, a dict keeps only its counters. It has no identity, and a second, new dict must get the model's values.
2. The names `mean` and `var` outside `batch_stats`, as in Flax NNX, do not show that an excluded tensor is a running statistic. It counts as frozen, even with `keep_statistics=True`.

**Not tried.** For 1, keeping the values of a dict that equal those last submitted. For 2, recording in the model's file which excluded tensors were statistics, since a frozen `mean` and `var` must still be reset.

**Test.** `test_known_issue_a_tree_keeps_its_excluded_statistics` in `python/tests/test_equivalence.py`.
