# Two groups of honest banks missed their plain mean

- **Found by** a model tester, in [levels](../statistics-levels.md).
- **Symptom.** Two to four banks of ten had a mean 8 deviations from the others'. The published mean drifted up to one deviation from the plain one, and stayed there.
- **Cause.** Only the first level's signed fill admitted the second, and at the plain mean the two groups cancel in it. A falling variance likewise cancels a rising one in every level below 1.
- **Fix.** Three flags count the banks beyond the first level: for a rising mean, a falling mean and a rising variance. With the support of a later level, they admit the first level in which nothing cancels.
- **Measured,** in the simulation of the levels. With 2 to 6 of 5 to 20 banks at 17 distances up to 100, the largest error of a mean fell from 10 deviations to 0, and that of a variance from 56% to 0. Admitting only the second level of a variance left 34%. The far banks' own rows gain up to 0.013 of ROC-AUC.
- **Test.** `two_groups_of_banks_keep_the_plain_mean`.
- **Cost.** 76 codes per channel instead of 73. Two of 15 cases with a wrong or hostile bank got worse by over 0.002: an attacker among banks with countries costs 0.013 instead of 0.005, and a wrong factor of 10 beside an honest one of 1.5 costs 0.04 at momentum 0.01 instead of 0.
  A far bank whose only companion is near the bound is admitted in some rounds and limited in others, where it was always limited. With five banks that spread by 10 deviations, 8% of the channels then move by over half a deviation, instead of 1%.
