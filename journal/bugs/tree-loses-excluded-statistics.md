# A nested dict lost its excluded running statistics

**Found by:** a model tester.

**Symptom:** The operator excluded the running statistics, so that each bank keeps its own. A Flax bank's mean of 50 was reset to 0 by every `load_into`, and its outputs were off by 98.

**Cause:** Without `keep_statistics=True`, a dict kept only its counters: it has no identity, and a second, new dict must get the model's values. And an excluded `mean` and `var` outside `batch_stats`, as in Flax NNX, counted as frozen.

**Fix:** A dict keeps an excluded statistic unless its values show that it is untrained: all are 0 or 1, or a load has assigned or replaced them before. An excluded pair that import would take for statistics is local. A module's trained parameter of such a name is still reset.

**Cost:** A second dict whose initial statistics are neither 0, 1 nor those of the first keeps them.

**Tests:** `test_a_tree_keeps_its_excluded_statistics` in `python/tests/test_equivalence.py`, `test_no_tree_keeps_excluded_statistics_that_a_replacement_changes` and `excluded_pair_of_a_mean_and_a_variance_is_local`.
