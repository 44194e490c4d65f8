# A `skip` was forgotten for the `Model` itself, and for a load from a `Reader`

**Found by:** a model tester.

**Symptom:** A skipped table was published if the trained values were written into the round's `Model`, or if a copy of a module that a `Reader` had loaded was submitted.

**Cause:** `submit` passed no loads for the `Model` itself, and selected loads by a bank's key, which a `Reader` lacks.

**Fix:** Both use the loads. `proofgate submit` refuses a file that changes a tensor which a recorded load has skipped.

**Test:** The interfaces `model` and `file` in `python/tests/test_publication.py`, and `test_a_skip_through_a_reader_applies_to_a_copy`. An assertion in `test_a_copy_is_refused_after_a_skip_through_another_model_object` had expected the `Model` to be sent, and now expects the refusal.

**Cost:** Not measured.
