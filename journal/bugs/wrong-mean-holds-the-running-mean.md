# One bank with a wrong mean held the running mean far off

- **Found by** a model tester, in [levels](../statistics-levels.md).
- **Symptom.** One bank of ten had years with two digits from round 1 on. The published mean stayed 29 deviations off, and the ROC-AUC at 0.57 instead of 0.90.
- **Cause.** Round 1 admits that bank, since all are far from the initial statistics. The others' correction then supported a level, which admitted up to 10 times as much in the opposite direction.
- **Fix.** If the net shift of the first level has support, the opposite direction needs a support of its own: 0.112, which is more than one bank in nine. The signed and the absolute codes already give both directions, so banks send the same.
- **Tests.** `wrong_mean_of_one_bank_is_omitted_after_the_first_rounds`, `far_means_of_several_banks_have_the_plain_mean_from_the_next_round`, `constant_means_of_honest_banks_converge_to_the_plain_mean`, `far_shifts_in_opposite_directions_have_the_plain_mean`.
- **Cost.** The correction takes 4 or 5 rounds. One honest bank of nine or more that shifts far against a net 28% of the others is limited in that round.

## The first fix made honest means oscillate

593be68 required more than one bank, and 15%, for each direction, at any roster size. A model tester found that four honest banks with the means -40, 0, 10 and 20 then moved the published mean by 10.8 deviations in every round.
A bank that was alone on its side was omitted, so the mean moved away from it, until a second bank was on that side and admitted it in full. With -20, 0, 5 and 10, the mean stayed 4 deviations off.

## Candidates

A simulation of the shift's formulas, with a variance of 1 and a layer that moves 96% of the way per round. **Honest:** 3,000 channels whose banks' means are normal with a spread of 30 deviations, at the bound 8; the percentages
that end over half a deviation from the plain mean, and that still move by as much. **Wrong:** one bank that is 10 to 10,000 deviations away from round 1 on; the smallest roster that corrects all 150 distances.

| Rule | 4 honest | 5 honest | 7 honest | 10 honest | Wrong |
|---|---|---|---|---|---|
| No support per direction, as before 593be68 | 2.6, 0 | 1.7, 0 | 2.5, 0 | 6.7, 0 | 12 (11 not run) |
| 593be68 | 65, 35 | 48, 29 | 18, 11 | 8.5, 1.1 | 5 |
| 593be68, only if a bank exceeds the admitted levels | 3.1, 0 | 2.2, 0.1 | 3.1, 1.4 | 6.7, 0.1 | 12 |
| Banks that fill two more levels give no support | 2.8, 0 | 1.7, 0 | 2.5, 0 | 6.7, 0 | 12 |
| The farthest bank is limited to 6 times the others' mean shift | 5.2, 0 | 3.9, 0.1 | 5.8, 0 | 7.9, 0 | 8, in 12 rounds |
| 0.112 for each direction | 2.7, 0 | 1.7, 0 | 2.5, 0 | 6.8, 0.2 | 9 |
| **0.112, only against a supported net shift** | 2.7, 0 | 1.7, 0 | 2.5, 0 | 6.7, 0 | 9 |
| The same with 0.127 | 2.7, 0 | 1.7, 0 | 2.5, 0 | 6.7, 0 | 8 |
| The same with 0.145 | 2.8, 0 | 1.7, 0 | 3.9, 1.1 | 6.7, 0.1 | 7 |

Each smaller roster that is corrected costs honest banks at that size. With exponentially distributed means, 0.112 lets 0.6% of the channels of nine banks oscillate (0.1% without the rule), 0.127 lets 1.7% of eight, and 0.145 lets 4.8% of seven.
Honest banks come first. Without the condition on the net shift, one bank that shifts against three others would be limited.

The full support of 28% for each direction had failed earlier, with or without one level less for the opposite one: it held ten honest banks whose means spread over 45 deviations 5 deviations off their plain mean.

## Open

- **One wrong bank of up to eight** holds the mean off, as it does in plain FedAvg: by 2.8 deviations for a score in thousands at one of five, with a ROC-AUC of 0.62 instead of 0.90. An honest bank with another mean sends the same.
  `known_issue_wrong_mean_of_one_bank_in_five_is_omitted`.
- **A far honest mean is limited** if no second bank is near it. With [the lower support](two-honest-banks-pass-for-a-wrong-unit.md) and a spread of 10 deviations, 31%, 14%, 2% and 0% of the channels end over half a deviation off with 5, 7, 10 and 20 banks.
  At most 1% oscillated, and up to 8% do with [the flags](two-groups-cancel-their-support.md). It cost at most 0.002 of ROC-AUC on the rows of all banks. `known_issue_far_change_of_one_honest_bank_has_the_plain_mean`.
