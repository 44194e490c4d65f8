# One bank in 20 poisoned running statistics, and rare features were clipped

- **Found by** a reading of the journal.
- **Symptom.** The attacker cost 0.05 of ROC-AUC. Features that are frequent at one bank and rare at the others cost honest banks up to 0.036.
- **Cause.** One bound for all channels had to both admit the owner and stop the attacker.
- **Fix.** [Levels](../statistics-levels.md), with which such features cost nothing, and in version 4 of the rules [a sparse part with sublevels](#the-sparse-part). **The attack is only reduced:** from 0.49 to 0.17, where the target is 0.02. [The same bank costs 0.19 through its weights](#the-same-bank-through-its-weights), so no rule for statistics limits it to 0.02.
- **Test.** `flags_that_are_frequent_at_one_bank_and_rare_at_the_others_have_the_plain_mean`, `hostile_bank_moves_no_mean_if_banks_differ_widely` (an expected failure before), `hostile_bank_cannot_shift_every_mean_*`,
  `forged_levels_of_one_bank_in_twenty_*` and `forged_codes_of_one_bank_in_32_*` with the limit 0.1, and `proof_refuses_a_full_sparse_part_in_every_channel`.
- **Cost.** 98 codes per channel instead of 3, and a fourth proof per submission for a model with running statistics; see [its time](#on-a-cluster). Honest banks that differ widely lose up to 0.003 more.

## The sparse part

The first level was free: any bank could use all of it in every channel. Now a bank's largest changes are in a segment with a small L2 bound, and the rest counts only as far as a ninth of the banks reach
in that channel. `docs/models.md` has the formulas. The bound follows the existing one, so it needs no new histogram and no certified field. Rounds of under 12 banks keep the whole first level: one bank
is too large a share there to be trimmed, and they rely on the exact mean.

### Results

`benches/hostile_statistics.py` runs the crate's own code on the credit data, and describes the method. Its attacker forges codes and searches along the gradient, so it is stronger than that of [the earlier tables](#larger-rosters).
It is still a lower bound. Cells are for the layer momenta 0.1 and 0.01, on seed 1, on which the constants were also chosen. The rows of seed 2 were measured after that choice.

| Hostile banks, and their first round | Before | **Now** | With 10 countries, before | **Now** |
|---|---|---|---|---|
| 1 of 20, round 1 | .385, .445 | .044, .083 | .352, .420 | .088, .095 |
| 1 of 20, round 9 | .212, .203 | .004, .003 | .183, .348 | .043, .002 |
| 1 of 20, round 1; **seed 2** | .382, .488 | .165, .105 | | |
| 1 of 20, round 9; **seed 2** | .089, .110 | .003, .004 | | |
| 15 of 300, round 1 | .382, .435 | .044, .116 | .263, .424 | .093, .096 |
| 15 of 300, round 9 | .205, .199 | .004, .003 | .185, .373 | .080, .002 |
| 1 of 300, round 1 | .063, .080 | .041, .021 | .076, .090 | .059, .041 |
| 1 of 3,000, round 1 | .017, .023 | .019, .019 | .061, .042 | .058, .039 |

| Twenty honest banks | Before | **Now** |
|---|---|---|
| Equal, or one has a column that the others lack | 0, 0 | 0, 0 |
| Each has its own factor on the amounts | 0, 0 | .001, 0 |
| 5 countries, 90% domestic | 0, 0 | .001, 0 |
| 10 countries | .005, 0 | .008, 0 |
| 20 countries | .012, 0 | .013, 0 |
| Sorted by credit limit | .007, .007 | .007, .010 |

**For one bank in 20, the target of 0.02 is missed by up to 0.145 from round 1 on, and by 0.023 from round 9 on. The honest target of 0.01 is missed by 0.003 with 20 countries,** as it was by 0.002 before.

### What was tried

A NumPy model without rare features, anchors or false outliers compared the designs. Its cells are the worst of both momenta, for 1 of 20 from round 1, without and with countries.

| Design | Loss |
|---|---|
| Levels alone | .422, .392 |
| [The earlier proposal](#a-bound-across-channels): the first levels within twice the previous median norm, the excess in the second level | .227, .202 |
| The same bound, and an exact quantile in place of levels | .230, .190 |
| An L2 bound of `b`, from round 1 on | .056, .043 |
| An L2 bound of `b / 3`, and sublevels with flags | .016, .021 |

The proposal fails because round 1 has no median, and because an honest bank's noise in all channels gives the attacker that norm in the worst direction. Each of these was then changed in the crate, on builds between
the first and the final one:

| Change | Result |
|---|---|
| Eight sublevels that double | No gain beyond the noise of the search, for 16 more codes |
| The first level opens the second from a fill of 0.75 instead of 0.28 | .068, .100 became .031, .078. Kept |
| One outlier's sublevels are not subtracted from the shift | With countries, .171 became .108. Kept. The same for the growth cost sorted honest banks .015 instead of .007 |
| One more sublevel for the growth | Sorted honest banks lose .007 instead of .013, but the attack with countries reaches .270 |
| An L2 bound of `b * b / 12` if that is larger | Honest: .013 became .010, and .010 became .008. Kept. `b * b / 8` raised the attack from .078 to .110 |
| A sparse part for changes of any size | A tenth of the banks in a wrong unit no longer counted as unchanged, and four tests failed |
| Support per direction, no negative fills of the growth, and no level beyond one that is under 0.6 full | .085 became .038 with countries and without rare features. Not kept: the last would limit an honest minority |

### What remains

No argument shows that the statistics alone cannot meet the target. Two causes were measured:

- **Rare features.** Any one bank may keep or raise a variance that falls steeply at the others, as many do from the initial 1. That does not depend on its share, which fits the .058 of one bank in 3,000.
  Without that exception, .107, .095 became .014, .071 in the first build, but [an honest bank's own column then costs .08](../statistics-levels.md#why-the-rest-stays-open). A proven L2 bound on the channels that a bank claims
  would limit it, and so would a comparison of falls across layers. The first harms a bank with many own columns, and the second a model with several momenta. Neither was simulated.
- **The next level.** A level with support admits the next, which ends at up to 12 times the honest change. That matters in round 1, and in a channel in which two honest banks and the attacker make a ninth.
  Flags for each level, as the sublevels have, would cut it to 4 times.

### On a cluster

`test_a_round_of_12_banks_counts_the_sparse_part_of_the_statistics` publishes a round whose result needs the fourth segment. The table has the CPU time of one `submit` from Python on such a cluster, in ms, with an unoptimized wheel on three shared cores.
Each value is the median of 12 banks, and the versions alternated. Version 4 also has 96 codes per channel instead of 76.

| Channels | Version 3 | Version 4 |
|--:|---|---|
| 64 | 42, 45, 37 | 45, 56, 64 |
| 2,048 | 377, 352, 378 | 391, 415, 392 |

## The same bank through its weights

The target asks that one hostile bank of 20 cost at most 0.02. The best that any rule for statistics can do is to publish the exact mean of true statistics. `hostile_statistics.py --weights` grants that, and lets the same attacker, with the same knowledge,
choose its weights within the default L2 bound, by ten Frank-Wolfe steps per round. The data, the network and the measure are those of [the results](#results). The bound is a transcription of `docs/models.md`, and the server step is plain FedAvg, as there.

| First hostile round, and seed | Through the weights | Through the statistics | With 10 countries: weights | Statistics |
|---|---|---|---|---|
| Round 1, seed 1 | .024, .190 | .044, .083 | .053, .106 | .088, .095 |
| Round 1, seed 2 | .029, .158 | .165, .105 | .056, .185 | |
| Round 9, seed 1 | .008, .008 | .004, .003 | .032, .022 | .043, .002 |
| Round 9, seed 2 | .009, .010 | .003, .004 | .032, .025 | |

In every cell in which the statistics miss 0.02, the weights miss it too, and their worst loss is the larger one. The [threat model](../../docs/threat-model.md) accepts any bounded update. So even a perfect rule for statistics would
not keep that bank's whole harm below 0.02, and each stricter rule so far has cost honest banks.

**The bug stays open.** A model that checked this argument found it valid for the whole harm, and no proof that forged statistics cannot be limited: the weights were attacked only under plain FedAvg, and two remedies under [What remains](#what-remains) are untried. Nor does it show that the statistics add nothing. With the layer momentum 0.1 they are the stronger attack, by up to 0.14, and the two attacks were not combined. Slowing the published statistics was not built: it would delay the honest ones in the same first
rounds, in which a raw feature must get from (0, 1) to its true moments at once.

## Larger rosters

This section and the next were measured before the sparse part.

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
- The second costs honest banks nothing here, and cuts the worst loss from 0.39 to 0.08. A stronger attacker [gets 0.23](#what-was-tried), so it was not built in this form. It needs a fourth segment, and so one more proof per
  submission: in the present one, a bank would spend the norm of its 78 other codes per channel on the first levels. It also needs a third histogram, and a field in the certified profile. A bank that exceeds the bound
  should carry the excess into its second level, so that a change at all banks stays exact; that was not simulated.

## What one round's statistics cannot show

**For the statistics alone, nothing shows that 0.02 is unreachable.** An earlier version of this file argued that no rule on these updates meets both targets.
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

## The check of that argument

A model that wrote none of this read the argument and `hostile_statistics.py --weights`, and ran nothing.

**Valid:** the attack through the weights is a concrete one within the bound, so under plain FedAvg no rule for statistics keeps the *total* loss from one bank of 20 below 0.02. The two worlds of one round are also indistinguishable, as stated.

**Not shown:** that no fix of this bug exists.

- The target concerns the loss that forged statistics cause. A second attack does not bound that.
- "Nor lower this worst case" needs the combined attack, which was not run. A bank can do both, so a better rule may lower the worst case.
- The statistics are the stronger attack in 4 of the 7 cells in which they miss 0.02, by up to 0.14.
- The weights were attacked under FedAvg, and the default is FedAvgM with a warm-up. There are two seeds.
- Two remedies under "What remains" were neither built nor refuted, and removing the exception for rare features did cut the loss.

So the bug has a real attempt and stays open.
