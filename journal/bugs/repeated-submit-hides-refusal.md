# A repeated `proofgate submit` hid the refusal of its submission

**Found by:** a model tester.

**Symptom:** After a crash, the signed `late` was only a warning. The command then waited for an open round, and said "train again".

**Cause:** The search for an earlier call's outcome returned only receipts.

**Fix:** It returns a stored refusal too, unless the round was aborted or its model is the latest again.

**Test:** `resends::a_late_repetition_of_a_lost_submission_neither_hides_nor_resends_its_update` in the tests of operations.

**Cost:** Not measured.
