# Published models revealed single records

- **Found by** an experiment on embeddings.
- **Symptom.** With one embedding per customer, two consecutive models show which ids were trained, with a ROC-AUC of 1.00, and their labels with 0.99.
- **Cause.** Masks hide which bank sent what, but the sum is exact, and a row of an embedding changes only if some bank has trained it.
- **Fix.** Import refuses a table until it is [declared](../declared-roles.md) shared, frozen or local. A local one is in no update.
- **What remains.** A shared table, and any exact sum, still reveals something. Noise for one record must follow a clipping of each record's gradient, which only the bank can do: with DP-SGD there, the attack
  falls to 0.51 and the model loses 0.019. The service knows only the bound on a whole update, so its noise would have to hide a whole bank. In a file, a dict or a list, only its name can show a table.
- **Tests.** `python/tests/test_declarations.py`, and `published_models_do_not_show_which_row_of_a_local_table_was_trained`.

**Further tables.** A model tester read the trained customers from the `trainable_tokens_delta` of PEFT, and a module from `torch.export` had lost the class of its table. Both now need a role (`test_an_embedding_table_needs_a_role`).
