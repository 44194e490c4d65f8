# Unclipped variances were up to 47% above the mean

- **Found by** a model tester.
- **Symptom.** About 1% of the channels, in every round, with default settings.
- **Cause.** The library matched a fall against any number of batches of nine momenta. A false match omitted that fall.
- **Fix.** [Levels](../statistics-levels.md) carry every fall. The flags that replace the guess change no code.
- **Test.** `unclipped_variances_are_the_mean_of_the_banks`.
- **Cost.** 73 codes per channel instead of 3, and banks of 0.3 must upgrade for a model with running statistics.
