# A Flower client's skipped float16 array was published, negated

- **Found by:** a model tester.
- **How it showed:** With `run_client(skip=["head"])` and a float16 head, `2 * initial - published` was the private head within 3e-5. And an untrained bfloat16 module with an offloaded layer sent an update of norm 0.007.
- **Cause:** A tensor that must not change was replaced by the model's float32 values. The correction for widened tensors came later, and took it for one. For Flower, it subtracted the array that the client had been sent, which was its own.
- **Fix:** No correction sees such a tensor: `run_client` inserts it last, and `submit` exempts it.
- **Tests:** `test_a_skipped_float16_array_of_a_flower_client_is_unchanged` and `test_an_offloaded_16_bit_layer_is_submitted_as_unchanged`.
