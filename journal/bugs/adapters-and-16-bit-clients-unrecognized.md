# An adapter with a name was refused, and a 16-bit client could be missed

**Found by:** a reading of the journal.

**Symptom:** An operator's LoHa adapter that was not called "default" matched no bank's. A bfloat16 module that changed every value sent its rounding error after it was widened.

**Cause:** A pattern knew the names of LoRA and IA3 only. The dtype was inferred from the values alone.

**Fix:** The bank's module shows which name components hold adapters, and the model's one name after them is used. `load_into` records the dtype that it has rounded to.

**Still open:** a Flower client hides its module, so only its values show 16 bits. One that changes every value sends its rounding error, which is at most half of the smallest change. A list of arrays has no names, so `write_initial_model` refuses some that have no statistics. The `test_known_issue_*` tests in the same file show both.

**Test:** `test_an_adapter_is_loaded_onto_the_own_base` in `python/tests/test_equivalence.py`. Also `test_a_module_that_changes_every_16_bit_value_submits_no_rounding_error`.
