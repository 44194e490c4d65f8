# After a lost submission, a bank was told `late` for an update in the model, and sent it again

**Found by:** a model tester.

**Symptom:** Banks lost their submission and receipt, and submitted again after the deadline. After a rollback their identical updates were accepted, and two public models gave an absent bank's update with cosine 1.000. If the digests of the update were lost too, the bank was told that it "was not used".

**Cause:** The bank looked for an earlier receipt only after a conflict, and not while that submission was undecided. The refusal of one submission counted as proof that the round had none of this bank.

**Fix:** After every refusal, the bank lists its outcomes in the round and waits for undecided ones. It sends an update again only if that list has nothing but refusals. For a receipt without a record of its update, the error says that it cannot tell.

**Cost:** one more call after a refusal, for at most 10 s. A refused update is not sent again after a rollback to a round that has expired. If that call fails, the bank reports the refusal of its second submission.

**Test:** `a_late_repetition_of_a_lost_submission_neither_hides_nor_resends_its_update`, `a_bank_that_has_lost_its_submission_waits_for_its_decision` and `a_bank_that_has_lost_its_accepted_submission_gets_the_receipt` in `resends` of the tests of operations.
