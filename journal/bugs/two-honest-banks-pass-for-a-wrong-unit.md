# Two honest banks of ten passed for a wrong unit

- **Found by** the simulation of [levels](../statistics-levels.md).
- **Symptom.** If two banks of ten multiplied a column by 5, the model omitted their variance. That cost 0.06 of ROC-AUC on their rows, and up to 0.016 on all. Honest means that spread widely were limited too.
- **Cause.** Every level needed 28% of the weight, because one bank can have a quarter. Without sizes, none can.
- **Fix.** A level after the first needs 1.25 times the largest possible weight, and more than a ninth. [The candidates](../statistics-levels.md#two-banks-are-enough) have their figures there.
- **Tests.** `variance_that_rises_at_a_fifth_of_the_banks_has_the_plain_mean`, `far_mean_of_one_honest_bank_among_distant_ones_has_the_plain_mean`, `far_change_of_a_fifth_of_the_weight_is_omitted_if_it_can_be_one_bank`.
- **Changed test.** `column_in_the_wrong_unit_at_one_bank_is_counted_and_omitted` lets five updates of 25 stand for one bank. It now states that weight to the server step, as a round with sizes does.
- **Cost.** Two wrong or colluding banks, if they are over a ninth of a round, set the statistics. One honest bank alone is [still omitted](../statistics-levels.md#one-honest-bank-that-is-far-from-the-others).
