# With sizes, the sum of ten banks nearly was one update

- **Found by** a reading of the journal.
- **Symptom.** With a hacked site and two colluders, the cosine was 0.98, against 0.58 without sizes.
- **Cause.** Three banks were a full weight group.
- **Fix.** Up to a `min_participants` of 10, that many share each weight. See [small rosters](../weight-classes.md#small-rosters).
- **Not fixed.** With two weights, the sum modulo one is the other group's sum. From a `min_participants` of 11 on, a group can be smaller than that, down to half. Groups of `min_participants` would leave a round
  with half of the roster no weights at all, and a floor of 25 instead of 3 already cost 100 banks 0.02 in a simulation.
- **Tests.** `every_weight_of_a_small_roster_is_shared_by_min_participants`, `known_issue_sum_modulo_a_weight_covers_min_participants`.
- **Cost.** 0.0002 of ROC-AUC for ten banks. A small roster has equal weights in a round that lacks banks.
