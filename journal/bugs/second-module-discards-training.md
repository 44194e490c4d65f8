# Loading a second module discarded the training of the first

**Found by:** a model tester.

**Symptom:** After `load_into(network)` and `load_into(reference)` with an offloaded reference, `submit` sent an update of zero, and got a receipt.

**Cause:** The `Model` remembered only its latest `load_into`, and applied that module's untrainable tensors to any weights.

**Fix:** Each load has its own record. `submit` selects it by the identity of the module, then by shared memory, and then by the names. A tensor is replaced only if the submitted one itself has no values. If copied weights may belong to either of two modules whose `skip` differs, it raises.

**Test:** `test_a_module_computes_the_model_and_submits_its_training` in `python/tests/test_equivalence.py`. Also `test_weights_that_may_be_of_either_of_two_modules_are_refused`.

**Cost:** Not measured.
