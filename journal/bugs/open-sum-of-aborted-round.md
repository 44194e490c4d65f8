# Open: a site can subtract the sums of an aborted round and the next

- **Found by:** a model's review of one hacked site.
- **How it shows:** The site unmasks a sealed round and forces its abort. The next round trains the same model, and one of the two lacks one bank. The difference is that bank's update, plus the randomness of two trainings.
- **Why it stays:** Some coordinator learns the sum first, and that can be the liar. Finishing every sealed round would remove the abort, but a sum with a [wrong mask](open-wrong-mask.md) is useless to the honest members, while the liar knows the error and subtracts it. Forbidding a second seal for one model would end training at the first such abort. Requiring the same participants lets one bank do so.
- **What a fix needs:** Verifiable masks, together with a seal that is signed only once a majority holds the masked sum; or noise in each update, as DP-SGD adds.
- **Test:** `known_issue_round_after_an_aborted_seal_trains_the_same_model`.
- **Checked by a model reviewer:** The argument holds within this design. Changing the model after the abort is no mitigation: updates from nearby models are correlated too, which is why consecutive published rounds allow a similar estimate.
  The README named only the case in which the second round lacks the bank, and omitted that the site chooses among how few banks an update hides; it now states both.
