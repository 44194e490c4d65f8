# An upgraded bank sent an update of release 0.1 or 0.2 again

**Found by:** a model tester.

**Symptom:** After a rollback to a round of 0.2, the identical update got a receipt.

**Cause:** Those releases wrote no record of the model and the weights.

**Fix:** If the previous round was not published, so that the model may be an old one, the bank compares the update with those of its receipts: by the digest that 0.2 stored, or by the norm for 0.1. The certificates show which model that round trained.

**Cost:** the submission in a round after an abort reads every receipt of the bank.

**Test:** `repeated_submit::an_update_of_release_0_1_is_not_sent_again_after_a_rollback` in the tests of operations. The records of 0.2 are in `an_update_of_another_cluster_is_not_sent_again`.
