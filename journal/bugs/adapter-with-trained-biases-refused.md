# PEFT adapters with trained biases were refused

**Found by:** a model tester.

**Symptom:** `load_into` refused an adapter with `bias="all"` and `modules_to_save`, and any adapter with biases for a frozen reference.

**Cause:** A frozen bias with a counterpart made its whole kind of layer count as part of the model, so its weight was missing. PEFT also saves each bias of `modules_to_save` under two names.

**Fix:** A bias alone does not make a layer shared. The second name needs no counterpart, and is submitted with the values of the first.

**Test:** `test_an_adapter_with_trained_biases_is_loaded` in `python/tests/test_equivalence.py`.

**Cost:** Not measured.
