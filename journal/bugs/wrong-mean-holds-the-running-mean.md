# One bank with a wrong mean held the running mean far off

- **Found by** a model tester, in [levels](../statistics-levels.md).
- **Symptom.** One bank of ten had years with two digits from round 1 on. The published mean stayed 29 deviations off, and the ROC-AUC at 0.57 instead of 0.90.
- **Cause.** Round 1 admits that bank, since all are far from the initial statistics. The others' correction then supported a level, which admitted up to 10 times as much in the opposite direction.
- **Fix.** Each direction of a shift also needs the support of more than one bank, and of 15% of the weight. The signed and the absolute codes already give both directions, so banks send the same.
- **Failed.** The full support of 28% for each direction, with or without one level less for the opposite one. Both corrected the wrong bank, but held ten honest banks whose means spread over 45 deviations 5 deviations off their plain mean.
- **Tests.** `wrong_mean_of_one_bank_is_omitted_after_the_first_rounds`, `far_means_of_several_banks_have_the_plain_mean_from_the_next_round`.
- **Cost.** One honest bank that shifts far against three others is limited at first, where it had the plain mean at once: for one round at 10 deviations, and on and off for five at 30. That case left
  `far_shifts_in_opposite_directions_have_the_plain_mean`. The correction takes rounds: the offset is 64, 12, 1.7 and 0.2 deviations in the case above. One bank of four that is 14 deviations away still holds the mean
  1.2 deviations off, against 3.5 before.
