# A bank that had lost its saved submission got `commitment_conflict`

**Found by:** a reading of the journal.

**Symptom:** On a file system without directory syncs, a power loss can remove the submission and its receipt.

**Cause:** A second proof has fresh masks, so it is another commitment.

**Fix:** After a refusal, the bank asks for its outcomes in the round, and stores the receipt if the first submission was accepted.

**Still open:** if the body had not arrived, the round is lost. Only the saved file has that body. `known_issue_a_bank_that_has_lost_its_undecided_submission_gets_a_receipt` shows it. Each design was rejected, and none was built:

| Design | Why not |
|---|---|
| Accept a second commitment while the first has no body | The commitment would no longer bind the bank |
| Derive the masks from the key | A bank could send two updates under one mask |
| Derive them from the key and the update | It helps only if training repeats bit for bit, and a stolen key would confirm guesses of earlier updates |
| Write into a file that exists already | Nothing makes that file's entry durable either, and processes that share the directory rely on the atomic creation |
| Call `syncfs` instead | Its success proves nothing on a file system that does not implement syncs, and it waits for all other writes |
| Send the header after the body | The deadline would then apply to the whole upload |
| Refuse such file systems | That would cost every round |

**Test:** `resends::a_bank_that_has_lost_its_accepted_submission_gets_the_receipt` in the tests of operations.

**Cost:** One more call after a refusal.
