# The default step withheld the coefficient of a raw feature

- **Found by** a model tester.
- **Symptom.** Four honest banks fitted a logistic regression with a raw amount and 17,000 merchants. Each submitted about 0.0003 for the amount, and the published coefficient stayed 0 for 18 rounds: a ROC-AUC of 0.67 instead of 0.87.
- **Cause.** A model of over 64 KiB took the 4-bit step, in which 64 coordinates share one unit. The whole coefficient was far below it.
- **Fix.** Under version 3 of the rules, the default step is exact.
- **Rejected,** on paper. The service cannot know how much a weight matters. Exact values for each weight whose remainder is large against it would cover most of a zero-initialized tensor, and one such value per block can go to the wrong weight. A higher size threshold leaves wider models wrong.
- **Test.** `default_step_publishes_a_coefficient_far_below_its_neighbors`.
- **Cost.** By default, a bank downloads 5 MB per round instead of 1 MB at 2,000,000 parameters, and the optimizer state when it starts. `step_bits = 4` restores that.

## Open

With `step_bits` set, and by default under version 2, such a weight is still withheld. `known_issue_compact_step_publishes_a_coefficient_far_below_its_neighbors` shows it.
