# One bank in cents ruined the model if banks differed in any feature

- **Found by** a model tester.
- **Symptom.** With a one-hot country, the variance of an amount doubled in each round, and the report stopped counting the bank.
- **Cause.** One bound covered all channels, and the countries raised it above what nine banks could lower.
- **Fix.** [Levels](../statistics-levels.md) omit a bank that is far from the others, channel by channel, and the first level of a growth ends at 3.
- **Test.** `column_in_the_wrong_unit_at_one_bank_is_counted_and_omitted`. The tester's script passes with rounds of 5 s. It times out with its own 2 s: its ten banks submit in turn, and a receipt took 0.19 s.
- **Cost.** 73 codes per channel instead of 3, and banks of 0.3 must upgrade for a model with running statistics. A wrong unit on the smallest variance of a layer can now pass for a rare feature where it did not before (`known_issue_wrong_unit_of_the_smallest_variance_of_a_layer_is_omitted`).
