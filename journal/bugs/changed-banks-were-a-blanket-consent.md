# `allow_changed_banks` admitted any change of a training's banks

- **Found by:** a model's [review](../review-of-trees-and-signers.md), finding 4.
- **How it showed:** Once the banks had set the key for one departure, admins could leave out any other bank, and the difference of two trainings revealed its histograms.
- **Fix:** The key lists the banks that may differ, and must match the change exactly. The ledger keeps its digest of the last banks, which is compared with that of the new banks with the listed ones toggled.
- **Cost:** `true` admits no change, and the refusal of such a training names the new form. At first the whole `bank.toml` was refused, which also stopped that bank's other work.
- **Tests:** `no_sum_of_a_training_lacks_a_bank` and `changed_banks_must_be_named`.

## Open

`known_issue_*` tests in `python/tests/test_query_known_issues.py` show each of these. The fixes were compared on paper.

| Leak | Fix | Why not |
|---|---|---|
| The remaining banks state the consent of the one that is left out | That bank signs it | A bank that is gone signs nothing, and would end all training of trees |
| Two results of statistics whose banks differ in one | Require every bank, as for trees | A bank cannot know who else will answer, so nothing weaker works. One absent bank of 3,000 would then void every query, and each attempt costs budget |
| The same | Noise at the scale of a bank | A bank's count can be most of the total, so no result would be usable |
| A feature that identifies a bank | A bank refuses a feature that is constant in its records, or sends it as missing | It cannot see whether others share the value. One record then decides the whole answer, which voids the sensitivity. A branch number has several values per bank |
