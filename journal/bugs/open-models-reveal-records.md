# Published models reveal single records

- **Found by** an experiment on embeddings. It is open.
- **Symptom.** With one embedding per customer, two consecutive models show which ids were trained, with a ROC-AUC of 1.00, and their labels with 0.99.
- **Cause.** Masks hide which bank sent what, but the sum is exact, and a row of an embedding changes only if some bank has trained it.
- **Why it is not fixed.** It needs noise, which is a new feature, and was not attempted. Noise for one record must follow a clipping of each record's gradient, which only the bank can do: with DP-SGD there, the attack
  falls to 0.51 and the model loses 0.019. The service knows only the bound on a whole update, so its noise would have to hide a whole bank.
- **Test.** `known_issue_published_models_do_not_show_which_row_was_trained`.
