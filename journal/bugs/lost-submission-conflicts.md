# A bank that had lost its saved submission got `commitment_conflict`

**Found by:** a reading of the journal.

**Symptom:** On a file system without directory syncs, a power loss can remove the submission and its receipt.

**Cause:** A second proof has fresh masks, so it is another commitment.

**Fix:** After a refusal, the bank asks for its outcomes in the round, and stores the receipt if the first submission was accepted.

**Still open:** if the body had not arrived, the round is lost. Only the saved file has that body. Deriving the masks from the key would let a bank send two updates under one mask, and refusing such file systems would cost every round. `known_issue_a_bank_that_has_lost_its_undecided_submission_gets_a_receipt` shows it.

**Test:** `resends::a_bank_that_has_lost_its_accepted_submission_gets_the_receipt` in the tests of operations.
