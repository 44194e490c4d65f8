# Tensors of a module were left out of the model, or got the wrong role

**Found by:** a model tester.

**Symptom:** Tensors in `get_extra_state()` and buffers under Keras' `TorchModuleWrapper` were dropped without a word. The biases of a module from `torch.jit.load` became statistics, outside the L2 bound.

**Cause:** Extra state was skipped, Keras tracks only a wrapped module's parameters, and parameters were recognized by their class.

**Fix:** Tensors and floats in the extra state, and wrapped buffers, count as buffers; any other object is refused by name. `named_parameters()` also identifies a parameter.

**Test:** `test_a_module_computes_the_model_and_submits_its_training` in `python/tests/test_equivalence.py`. Also `test_the_buffers_of_a_wrapped_pytorch_module_are_loaded_and_submitted` in `test_keras.py`.

**Cost:** Not measured.
