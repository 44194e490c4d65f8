# An adapter with a name was refused, and a 16-bit client could be missed

**Found by:** a reading of the journal.

**Symptom:** An operator's LoHa adapter that was not called "default" matched no bank's. A bfloat16 module that changed every value sent its rounding error after it was widened.

**Cause:** A pattern knew the names of LoRA and IA3 only. The dtype was inferred from the values alone.

**Fix:** The bank's module shows which name components hold adapters, and the model's one name after them is used. `load_into` records the dtype that it has rounded to.

A Flower client hides its module, so four changed values that need the last bits of the dtype now show it too. In a list, a vector of ones after a varying one is a layer's scale and no variance.

With fewer such values, the submission is refused until the caller passes `training_dtype` (`test_three_values_that_fit_16_bits_need_their_dtype`). For a Flower client any changed fraction suffices for that. `submit` still takes constants such as 0.5 as they are, since programs do assign them.

One dtype was chosen for the whole list, so an untrained one with layers of both gave an update of about 5e-4. Now an array with more evidence for the other dtype gets that one, if any such array has four values of evidence
(`test_a_list_may_mix_layers_of_both_16_bit_dtypes`). Deciding each array alone was rejected on paper: one float16 value in eight also fits bfloat16, so a trained scalar would lose its update.

That refusal also hit ordinary float32 programs: a trained scalar, such as the bias of one output, fits float16 in one submission of 8,192. A test with six banks met it. It now applies only if no other array has changed in 32 bits
(`test_a_scalar_that_fits_16_bits_by_chance_is_accepted_beside_wider_changes`).

**Limits:** Up to three widened values beside changed float32 tensors keep their rounding error. Up to three widened values that all end in two zero bits pass `submit` as constants, unless `load_into` has loaded them. A list that can be read either way is refused, as the guide says.

**Test:** `test_an_adapter_is_loaded_onto_the_own_base` in `python/tests/test_equivalence.py`. Also `test_a_module_that_changes_every_16_bit_value_submits_no_rounding_error`, `test_a_16_bit_flower_client_that_changes_every_value_is_recognized` and `test_a_list_with_a_layer_normalization_without_an_offset_is_accepted`.

**Cost:** Not measured.
