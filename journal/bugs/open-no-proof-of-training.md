# A proof does not show that training ran

- **Found by** a reading of the threat model. It is open.
- **Symptom.** Any vector within the bounds gets a receipt. Ten banks of 100 planted a backdoor that hid nearly every default with its trigger, and lowered the ROC-AUC by only 0.008.
- **Cause.** The proof is about the size of the committed update. It names the model's hash, so it is valid for no other model, but does not use the model.
- **Why it is not fixed.** It needs a proof of the forward and backward passes of any architecture, which is a new feature, and was not attempted. Even that would accept training on invented rows, unless someone attests the data.
  The service sees no single update, so it cannot filter by direction either.
- **Test.** `known_issue_update_that_was_not_computed_from_the_model_gets_a_receipt`.
