# A slow process of a bank sent a second commitment

**Found by:** a model tester.

**Symptom:** It reported `late` for weights that had a receipt.

**Cause:** The saved submission was the only guard, and the other process had removed it.

**Fix:** `send` looks for the round's stored outcome after the submission is saved. A process removes its submission only after it has stored the outcome, so one of the two is always found.

**Test:** `stored_outcomes::a_slow_process_returns_the_receipt_of_the_other_one` in the client's tests.

**Cost:** Not measured.
