# One bank in 20 poisoned running statistics, and rare features were clipped

- **Found by** a reading of the journal.
- **Symptom.** The attacker cost 0.05 of ROC-AUC. Features that are frequent at one bank and rare at the others cost honest banks up to 0.036.
- **Cause.** One bound for all channels had to both admit the owner and stop the attacker.
- **Fix.** [Levels](../statistics-levels.md). Such features now cost nothing. **The attack is only reduced:** 0.005 to 0.016 on a trained model of the credit data, but up to 0.39 from round 1, and 0.23 if banks differ widely.
- **Test.** `flags_that_are_frequent_at_one_bank_and_rare_at_the_others_have_the_plain_mean`, `forged_levels_of_one_bank_in_twenty_move_the_statistics_little`, and `known_issue_hostile_bank_moves_no_mean_if_banks_differ_widely`.
- **Cost.** 73 codes per channel instead of 3, and banks of 0.3 must upgrade for a model with running statistics.

## Larger rosters

Twenty banks train a network with three normalization layers on the raw credit data, for 16 rounds of 30 batches, with or without a one-hot country that is 90% domestic. The crate's own code, under version 4 of the rules, computes the statistics.
A larger roster repeats those twenty banks' values, so it has the same spread. The attacker knows the others' statistics and the test rows, and picks the worst of 64 to 79 updates in each round. It forges no code, so
each figure is a lower bound. A cell is the largest loss of ROC-AUC against the plain mean of the honest banks, in any round but the first and the attack's first, for the layer momenta 0.1 and 0.01. It is one seed.

| Hostile banks | From round 1 | From round 9 | With countries, from round 1 | From round 9 |
|---|---|---|---|---|
| 1 of 20 | .112, .393 | .020, .024 | .086, .362 | .072, .300 |
| 1 of 300 | .024, .026 | 0, .003 | .058, .012 | .004, .006 |
| 1 of 3,000 | .007, .012 | 0, 0 | .022, .010 | .003, .003 |
| 15 of 300 | .112, .390 | .018, .021 | .085, .356 | .067, .302 |
| 30 of 3,000 | .028, .020 | .002, .004 | .066, .038 | .009, .031 |

The loss follows the hostile *share*, so a large roster protects against one bank, but not against one in twenty. From round 1 on, a part of it remains at any size.

## A bound across channels

An honest bank differs in a few channels, and the attacker uses the same allowance in all of them. Two bounds on an L2 norm over all channels were simulated for 1 of 20. The last column has no attacker, and one bank with a column of amounts that the others lack.

| Bound | From round 1 | From round 9 | With countries, from round 1 | From round 9 | Honest, with countries | Honest, own column |
|---|---|---|---|---|---|---|
| None | .112, .393 | .020, .024 | .086, .362 | .072, .300 | .004, .001 | 0, 0 |
| On the whole change, at 3 times the median | .011, .040 | .002, .002 | .040, .039 | .031, .013 | .004, .001 | **.022**, .008 |
| On the first levels, at 2 times the previous round's median | .054, .080 | .010, .004 | .047, .058 | .022, .007 | .004, .001 | 0, 0 |

- The first misses the honest target of 0.01. No proof could enforce it either: a change is a weighted sum of codes, and the proof bounds their plain norm.
- The second costs honest banks nothing here, and cuts the worst loss from 0.39 to 0.08. **It is the best known design, and is not built.** It still misses the target of 0.02. It needs a fourth segment, and so one more proof per
  submission: in the present one, a bank would spend the norm of its 78 other codes per channel on the first levels. It also needs a third histogram, and a field in the certified profile. A bank that exceeds the bound
  should carry the excess into its second level, so that a change at all banks stays exact; that was not simulated.

## What one round's statistics cannot show

**The target of 0.02 is missed, and nothing shows that it is unreachable.** The next step is the second bound above. An earlier version of this file argued that no rule on these updates meets both targets.
A [review](../review-of-the-durability-fixes.md) showed that argument to be invalid:

- It chose the channel with the smallest variance `s`, and needed the smallest ratio `s / v`. With `r = 0.9`, the channels `(v, s) = (1, 0.5)` and `(100, 1)` needed a negative variance in world B.
- It claimed that all tensors are equal in both worlds. The weights are not: a constant input normalizes to 0, so that channel's scale has a gradient in A and none in B.
- The worlds agree for one round only. The coordinators can remember rounds, and the tables leave out the attack's first round.
- It did not show that the channel is worth more than 0.02, and did not cover the loss that grows with the hostile share, which is most of the 0.39.

What holds is narrower: the running statistics of a single round cannot separate two worlds in one channel.

1. A layer leaves `v' = r * v + (1 - r) * s`. Take the channel with the layer's smallest ratio `s / v`, where `s` is the same at 19 banks and below the model's `v`.
2. In world A, `s > 0`, and bank 20 is hostile and sends a variance `S` that is far larger.
3. In world B, the input is constant at the 19, their retention is `r + (1 - r) * s / v`, and bank 20 honestly has the variance `S`. The 19 send the same `v'`. Each other channel has a ratio at least as large, so
   some variance of at least 0 gives its `v'` too.
4. A rule that sees only those statistics publishes the same variance in both worlds. B needs about `S / 20`, or bank 20's inputs are normalized to huge values: omitting such a bank [cost 0.08](../statistics-levels.md#method).
   A needs about `s`, and `S / 20` mutes the channel.

A rule that also uses the weights, two rounds with different `v`, or a stated `r` is not covered.
