# A column that all banks began to fill ruined the model

- **Found by** a model tester.
- **Symptom.** The ROC-AUC fell from 0.96 to 0.51 for seven rounds, with honest banks only.
- **Cause.** A variance could halve in each round, but rise only by a bound that at most doubled.
- **Fix.** [Levels](../statistics-levels.md) admit any change that 3 banks in 10 share, in either direction.
- **Test.** `change_at_all_banks_is_followed_at_once`.
- **Cost.** 73 codes per channel instead of 3, and banks of 0.3 must upgrade for a model with running statistics.
