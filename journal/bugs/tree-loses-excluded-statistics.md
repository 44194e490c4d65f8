# A nested dict lost its excluded running statistics

**Found by:** a model tester.

**Symptom:** The operator excluded the running statistics, so that each bank keeps its own. A Flax bank's mean of 50 was reset to 0 by every `load_into`, and its outputs were off by 98.

**Cause:** Without `keep_statistics=True`, a dict kept only its counters: it has no identity, and a second, new dict must get the model's values. And an excluded `mean` and `var` outside `batch_stats`, as in Flax NNX, counted as frozen.

**Fix:** A dict keeps an excluded statistic unless its values show that it is untrained: all are 0 or 1, or a load has assigned or replaced them before. An excluded pair that import would take for statistics is local if it has Haiku's names, or its layer has a trained `scale`, or a `scale` and a `bias`. A module's trained parameter of such a name is still reset.

**Failed attempt:** every such pair was local. A model tester's frozen input scaler then kept an optimizer's changes in a dict, and the noise of `LocalDpMod` in a Flower client, which diverged.

**Without a scale,** the excluded statistics of an NNX `BatchNorm` have a scaler's names, and are frozen. `submit` refuses them once they have changed, and names `skip`, which keeps them. A pair with fitted values and without a `bias` remains a scaler, whose changes are ignored as in 0.3.

**Cost:** A second dict whose initial statistics are neither 0, 1 nor those of the first keeps them.

**Tests:** `test_a_tree_keeps_its_excluded_statistics` in `python/tests/test_equivalence.py`, `test_no_tree_keeps_excluded_statistics_that_a_replacement_changes`, `test_changed_statistics_without_a_scale_are_refused_unless_skipped`, `test_a_frozen_scaler_in_a_tree_is_loaded_every_time` and `excluded_mean_and_variance_are_local_only_in_a_batch_normalization`.
