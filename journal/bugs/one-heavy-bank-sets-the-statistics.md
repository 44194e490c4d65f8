# One bank with 30% of the weight set the running statistics

- **Found by** a model tester, in the first version of [levels](../statistics-levels.md).
- **Symptom.** With the weights 9, 9, 9, 1, 1, 1, one bank in cents took the ROC-AUC from 0.95 to 0.69, and a hostile one multiplied a variance by 1e14. So could any bank in a round of three.
- **Cause.** A level had support from 28% of the weight, which one bank can have.
- **Fix.** It takes 36% if one bank can have over a quarter. A bank that repeats the server step lacks the list of participants, so the bound on one weight follows from the total and `min_participants`.
- **Rejected.** 36% in every round, which would omit three honest banks of ten. Over half in a round of two: a feature of one bank would lose its variance, since the other's flag is only half of the weight.
- **Test.** `far_change_of_a_bank_with_a_third_of_the_weight_needs_a_second_bank`, `no_bank_exceeds_the_weight_that_the_server_step_assumes`.
- **Cost.** One honest bank of three that is far from the others now counts as wrong.
