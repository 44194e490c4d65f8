# A repeated `proofgate submit` hid its receipt

**Found by:** a model tester.

**Symptom:** After its round was published, the command exited with 1 and said "train again". In a paused cluster it waited without end.

**Cause:** It selected the open round first.

**Fix:** It looks up the round of these weights first, and returns that receipt, also to a bank that is revoked or reaches no coordinator. If that round was aborted, or the base is the latest model again, the weights belong to the next round.

**Test:** `repeated_submit::the_receipt_is_returned_after_its_round_and_to_a_revoked_bank` in the tests of operations.

**Cost:** Not measured.
