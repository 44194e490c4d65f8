# `load_into` accepted a module that lacked frozen layers

**Found by:** a model tester.

**Symptom:** A BERT with 2 of the model's 4 frozen layers loaded without an error, and the head that was trained on it got a receipt.

**Cause:** A file does not tell a frozen parameter from a buffer, so the exception for buffers covered every frozen tensor. For a PEFT module, every frozen tensor of the module was excused too.

**Fix:** Every float tensor of the model must be loaded, unless the module knows it to be obsolete or `skip` names it. A PEFT module's base is excused only for kinds of layers that the model does not have. Ties that differ between the module and the model were silent in the same way, and are refused.

**Test:** `test_a_module_with_other_frozen_layers_is_refused` in `python/tests/test_equivalence.py`. Also `test_a_module_with_other_ties_is_refused`.

**Cost:** Not measured.
