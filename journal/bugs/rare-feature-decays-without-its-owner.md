# A rare feature lost its variance if its owner skipped rounds

- **Found by** a model tester.
- **Symptom.** After 23 rounds it was 1/23 of the plain mean.
- **Cause.** A round without the owner halved it, and one with the owner regained 20%.
- **Fix.** Where the input may be constant at the other banks, the variance is the plain mean. See [levels](../statistics-levels.md).
- **Test.** `feature_of_a_bank_that_skips_rounds_has_the_plain_mean`.
- **Cost.** 73 codes per channel instead of 3, and banks of 0.3 must upgrade for a model with running statistics.
