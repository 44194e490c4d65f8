# Excluded complex and 8-bit float tensors failed in Python

**Found by:** a model tester.

**Symptom:** `write_initial_model` refused them, and `load_into` raised `NotImplementedError`.

**Cause:** NumPy has no 8-bit floats, and the package knew only the dtypes of trained tensors.

**Fix:** They are stored by their bits, and an 8-bit float is read as float32.

**Test:** `test_an_excluded_tensor_of_any_dtype_is_loaded` in `python/tests/test_equivalence.py`.

**Cost:** Not measured.
