# An approved rollback loaded a model that no round had certified

- **Found by:** a model tester, on real processes.
- **How it showed:** One admin put the hash of its own model into a proposal to roll back. `approve` printed "roll back to model HASH of round N", asked for no file, and signed. The proposer then uploaded the model, and the cluster trained it.
  For a round above 0, every later export failed its verification.
- **Cause:** Only the audit compared the model of a rollback with the certificate of its round, and not for round 0.
- **Fix:** `approve` compares them before it signs, as it does for a promotion. A coordinator does too before it logs the order, which covers `approve --offline`.
- **Limit:** An offline approval that a hacked coordinator logs passes both. A check in the signer would leave that order pending, and so stall the task.
- **Test:** `rollback_to_a_model_that_its_round_has_not_certified_is_refused`.
