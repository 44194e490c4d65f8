# A `skip` that matched nothing was ignored

**Found by:** a review of `load_into`.

**Symptom:** With `skip="head"` for `head.weight`, the bank's private head was overwritten, and its training was submitted.

**Cause:** A pattern matches whole names, and nothing checked that it matched any.

**Fix:** `load_into` raises if no pattern matches a name of the model or the module. One unmatched pattern beside others gets a warning, because banks with different modules share lists of patterns.

The same change drops the records of repeated loads into dicts that nothing else refers to. They kept every such dict alive for the round.

**Tests:** `test_a_skip_that_matches_nothing_is_refused` and `test_repeated_loads_retain_no_earlier_dict_or_record` in `python/tests/test_equivalence.py`.

**Cost:** Not measured.
