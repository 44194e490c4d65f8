# A nested dict never got the published statistics, or lost its counters in every round

**Found by:** a model tester.

**Symptom:** With `keep_statistics=True`, the first call left a Flax tree's initial statistics, which then replaced the published ones. Without it, every call reset the counters, including those of Flax NNX's random streams, so each round drew the same dropout masks and noise.

**Cause:** A dict has no identity across rounds, so the option alone decided whether a call was the first.

**Fix:** The history is kept per bank and set of names. A dict whose statistics and counters equal those that the first call replaced counts as new.

**Test:** `test_a_tree_gets_the_statistics_first_and_then_keeps_what_a_module_does` in `python/tests/test_equivalence.py`.

**Cost:** Not measured.
