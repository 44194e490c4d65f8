# A rare feature lost its variance after many batches

- **Found by** a model tester.
- **Symptom.** With the momentum 0.001 and 1,500 batches, the variance fell by 37% per round.
- **Cause.** The match against the momenta gave up at that precision.
- **Fix.** A bank compares each fall with the largest of its layer, which needs no momentum. See [levels](../statistics-levels.md).
- **Test.** `feature_of_one_bank_has_the_plain_mean_whenever_it_starts`.
- **Cost.** 73 codes per channel instead of 3, and banks of 0.3 must upgrade for a model with running statistics.
