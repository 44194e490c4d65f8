# One bank in 20 poisoned running statistics, and rare features were clipped

- **Found by** a reading of the journal.
- **Symptom.** The attacker cost 0.05 of ROC-AUC. Features that are frequent at one bank and rare at the others cost honest banks up to 0.036.
- **Cause.** One bound for all channels had to both admit the owner and stop the attacker.
- **Fix.** [Levels](../statistics-levels.md). Such features now cost nothing. **The attack is only reduced:** 0.005 to 0.016 on a trained model of the credit data, but up to 0.39 from round 1, and 0.23 if banks differ widely.
- **Test.** `flags_that_are_frequent_at_one_bank_and_rare_at_the_others_have_the_plain_mean`, `forged_levels_of_one_bank_in_twenty_move_the_statistics_little`, and `known_issue_hostile_bank_moves_no_mean_if_banks_differ_widely`.
- **Cost.** 73 codes per channel instead of 3, and banks of 0.3 must upgrade for a model with running statistics.
