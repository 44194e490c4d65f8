# A private table was published under another name

- **Found by** a model that tested the declared roles as a bank's ML team would.
- **Symptom.** With `head.weight = customers.weight`, `load_into` overwrote the table, and the published `head.weight` showed the trained rows. The table was either declared `local` in a model file that stores both names as clones, or passed in `skip`.
  Separately, `write_initial_model` asked for no role for an `nn.Embedding` under `weight_norm`, `spectral_norm` or pruning.
- **Cause.** Both checks went by name: the ties among the loaded names only, and a table only as `PATH.weight`.
- **Fix.** `load_into` refuses a local tensor or a skipped table that shares its memory with a loaded tensor, and `submit` does so for a local one. A layer's weight is recognized under PyTorch's other names for it.
  Skipping the other names silently was rejected, since the bank would then stop training a layer without knowing. A skipped tensor that is no table, such as a tied output layer, is treated as before.
- **Test.** `test_a_local_table_that_is_tied_to_a_shared_tensor_is_refused`, `test_a_skipped_table_is_refused_unless_its_other_names_are_skipped` and `test_a_reparametrized_table_needs_a_role`.
- **Limit.** A copy of the table in another tensor cannot be seen. A dict does not show which skipped tensor is a table.
