# A training that never had a sum pinned its banks

- **Found by:** a model's [review](../review-of-trees-and-signers.md), finding 4.
- **How it showed:** One bank never answered the first training. A second training without it was refused by all others, until each had edited `allow_changed_banks`.
- **Cause:** The ledger compared the banks with those of the last training that it had answered, whatever became of it.
- **Fix:** The entry has the task and the last round that the bank may have answered. If the banks differ, the bank reads the certificates of those rounds. If each was aborted before its seal, it removes the entry's set of banks, and compares with the training before.
  The removal happens under the ledger's lock, and only if no process has answered since. If the old training resumes, it is checked like a new one.
- **Not released:** A training whose round is open, since the other banks could complete it. Nor one whose last round an operator has aborted, until another opens: that abort can follow a seal, and a signer denies a seal only for a round that it has left. Nor one of release 0.5 or from before a restore, whose rounds the bank cannot check.
- **Test:** `test_a_training_pins_its_banks_only_while_a_sum_may_be_known`.
