# With sizes, the sum of ten banks nearly was one update

- **Found by** a reading of the journal.
- **Symptom.** With a hacked site and two colluders, the cosine was 0.98, against 0.58 without sizes.
- **Cause.** Three banks were a full weight group.
- **Fix.** Up to a `min_participants` of 10, that many share each weight. See [small rosters](../weight-classes.md#small-rosters).
- **Test.** `every_weight_of_a_small_roster_is_shared_by_min_participants`.
- **Cost.** 0.0002 of ROC-AUC for ten banks. A small roster has equal weights in a round that lacks banks.
