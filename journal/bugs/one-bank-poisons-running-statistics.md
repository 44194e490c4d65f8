# One bank in 20 poisoned running statistics, and rare features were clipped

- **Found by** a reading of the journal.
- **Symptom.** The attacker cost up to 0.49 of ROC-AUC, where the target is 0.02. Features that are frequent at one bank and rare at the others cost honest banks up to 0.036.
- **Cause.** One bound for all channels had to both admit the owner and stop the attacker. After [levels](../statistics-levels.md) and [a sparse part](#the-sparse-part), up to 0.23 remained, from [three causes](#sides-and-hidden-units).
- **Fix.** Version 4 of the rules has one-sided codes, needs support per direction, and gives a single bank a say only in the layers of inputs. **One bank in 20 now costs up to 0.015 on new seeds if the others are alike, and up to 0.036 if they differ widely.**
  The second misses the target. [No rule meets it on all data](#no-rule-meets-both-targets-on-all-data) without missing the honest one.
- **Test.** `tests/model/hidden_layers.rs`, `forged_codes_of_one_bank_in_twenty_move_a_far_change_little`, `server_step_of_a_large_round_matches_its_specification`, `flags_that_are_frequent_at_one_bank_*`, `hostile_bank_*` and `proof_refuses_a_full_sparse_part_in_every_channel`.
- **Cost.** 119 codes per channel instead of 3, and a fourth proof per submission; [its time](#on-a-cluster) was measured with 98. A layer that passes for hidden and has rare values needs the role `input`.

## Sides and hidden units

A trace of the published errors per layer and round showed what the attacker used:

1. **Hidden units passed for rare features.** In round 1 nearly every hidden variance falls steeply from 1, so one bank could keep all of them there, or raise a few without limit. The sparse part helped it there too.
2. **A forged code could be negative.** A fall of 3 is within the first level, although no variance falls by more than 1. Beside an honest fall of 0.96, that took variances to a fiftieth of their value, which also multiplies every error of the mean.
3. **Support had no direction, and a level admitted the next even if it held a change of all banks.**

`docs/models.md` has the new rule. Which layers are hidden follows from the shapes and the order in the model file, so stored models need no declaration. Rounds of under 12 banks get the first two changes, except that an outlier still counts as unchanged.

### Results

`benches/hostile_statistics.py` runs the crate's own code on the credit data, under the default optimizer, and describes the method. Its attacker forges codes and searches along the gradient, so each figure is a lower bound.
A cell is the worst of seeds 4 to 6, for the layer momenta 0.1 and 0.01. Those seeds were first run after the rule was final. "Before" is 8cf81ef4, with the attacker for its codes.

| Hostile banks, and their first round | Before | **Now** | With 10 countries, before | **Now** | With 20, before | **Now** |
|---|---|---|---|---|---|---|
| 1 of 20, round 1 | .136, .085 | .006, .015 | .232, .063 | **.036**, .013 | .134, .052 | **.032**, .015 |
| 1 of 20, round 9 | .008, .010 | .005, .002 | .075, .013 | **.028**, .009 | | |
| 15 of 300, round 1 | .184, .085 | .009, .014 | .249, .071 | **.026**, .013 | | |
| 1 of 3,000, round 1 | .057, .057 | .003, .004 | .054, .017 | .008, .004 | | |

| Twenty honest banks | Before | **Now** |
|---|---|---|
| Equal, or one has a column that the others lack, or each has its own factor on the amounts | 0, .001 | .001, .001 |
| 10 countries, 90% domestic | .007, .001 | .008, .001 |
| 20 countries | .022, 0 | **.022**, .001 |
| Sorted by credit limit | .088, .021 | **.078, .018** |

The bold cells miss a target. On the seeds of the tuning, under plain FedAvg, one bank in 20 cost up to .022 without countries and .038 with them, and sorted honest banks lost up to .103 (before: .098).
**The earlier claim that honest banks lose at most 0.013 came from one seed, and was wrong.** The top bank of a sorted roster has several times the others' variance of each amount, so it is [one far bank](../statistics-levels.md#one-honest-bank-that-is-far-from-the-others).

**Both attacks at once** (`--weights`, equal banks, from round 1): the worst weights within the default bound cost .026, .108, and forged statistics then add **.011, .047**. Those weights were chosen to make the model fragile.

### What was tried

First, a NumPy model of exact winsorization showed what any rule of this kind can reach. Cells are the worst of both momenta, on seeds 1 to 3, or 1 and 2 with countries.

| The model | 1 of 20 | With 10 countries | Honest, one own column |
|---|---|---|---|
| No say for a single bank at all | .001 | .036 | .024 |
| With the sparse part | .028 | .030 | .024 |
| And rare features in every layer | .102 | .125 | 0 |
| And their falls compared across layers | .094 | .082 | 0 |
| Rare features may raise a variance, but not keep it | .043 | .047 | 0 |
| Rare features only in the input layer | .028 | .032 | 0 |
| The sparse part too | .013 | .040 | 0 |

- So the exception costs nothing in the input layer, and honest banks need it only there. With countries, even the strictest rule misses 0.02: the attacker decides for each country whether its two owners count.
- **Comparing falls across layers**, one of the two remedies that were left untried, gains little.
- **A proven bound on the number of claimed channels**, the other one, was not built. The fifth row leaves the attacker only the steepest channels of each layer, and still loses .043.
- **Verifying a claim over several rounds**, on paper. A variance that is held up looks constant for ever, so the check would have to come first. With the layer momentum 0.01 the owner would wait 12 rounds.

Then in the crate, on seeds 1 and 2:

| Change | Result |
|---|---|
| No rare features in hidden layers, with the old codes | .066, and .155 with countries |
| And one-sided codes with support per direction | .033, and .036 |
| And no sparse part in hidden layers | .021, and .035. Kept |
| A level of most banks admits the next, as before | .023, and .036 |
| Six sublevels | .019, and .041, for 16 more codes |
| Two banks of 20 support a sublevel of an input | .019, and .026. Not kept: it fits the two owners of each country, and admits a tenth of the banks in a wrong unit |
| A sparse part that is 2 or 3 times as large | .024 and .031; no gain with 20 countries |
| One more sublevel for the growth of an input, and its sparse part up to 16 first levels | Honest banks with 20 countries lose .026 instead of .034, on seed 3. Kept |
| A sparse growth that reaches the second level | They lose .020, and sorted ones .081 instead of .092. Not kept: one bank could add 40% per round to one variance, which outruns a layer momentum of 0.01 |

## No rule meets both targets on all data

The targets are a loss of at most 0.01 with honest banks, and of at most 0.02 with one hostile bank of 20, each against the plain mean of the honest banks and on their rows. `benches/far_bank.py` computes a counterexample.

1. Twenty banks train a logistic regression after a normalization of two features. Both predict fraud at 19 banks. At the other, which has a higher fraud rate, the second is noise with 20 times the deviation.
2. In world H those rows are real. In world A a hostile bank invents them, and runs the honest program on them.
3. All tensors, codes and reports are equal in both worlds, in every round. So are the settings and the declarations, since the operator does not know the world. A rule therefore publishes the same model in both, even if it sees each update unmasked and remembers all rounds.
4. Whatever its weights and statistics are, that model is linear, so its ROC-AUC depends only on one angle. The script scans a million angles with the exact ROC-AUC.
5. **Every model that meets H's target loses at least 0.035 in A. Every model that meets A's target loses at least 0.038 in H.**

So a rule can only choose which target to miss, and by how much, when banks differ. This does not show that .036 is the least loss on the credit data with countries. It shows that no rule removes the bug, which is a loss above the target on some data.
It also covers the honest bank that counts only in part.

Two earlier arguments failed a check by another model. One claimed equal tensors in worlds whose weights differed, and covered one round. The other showed that the same bank costs up to 0.19 through its weights, which bounds no loss through statistics.

**Checked by another model:** the counterexample is valid, and the script prints both figures; A's reference keeps the weights that all 20 banks trained, and a better one would only widen the gap. It shows that every rule misses a target on one constructed data set,
and not that the misses on the credit data (.036, .022 and .078) are necessary. The claim that a bank cannot be told is **not valid** in general: no variance is negative, so a bank whose weighted share of its own variance exceeds the published one knows that it counted only in part.

The remaining sections describe earlier attempts.

## The sparse part

The first level was free: any bank could use all of it in every channel. Now a bank's largest changes are in a segment with a small L2 bound, and the rest counts only as far as a ninth of the banks reach
in that channel. The bound follows the existing one, so it needs no new histogram and no certified field. Rounds of under 12 banks keep the whole first level: one bank
is too large a share there to be trimmed, and they rely on the exact mean.

### Its results

The training was plain FedAvg. The attacker forges codes and searches along the gradient, so it is stronger than that of [the earlier tables](#larger-rosters).
It is still a lower bound. Cells are for the layer momenta 0.1 and 0.01, on seed 1, on which the constants were also chosen. The rows of seed 2 were measured after that choice.

| Hostile banks, and their first round | Before | **After** | With 10 countries, before | **After** |
|---|---|---|---|---|
| 1 of 20, round 1 | .385, .445 | .044, .083 | .352, .420 | .088, .095 |
| 1 of 20, round 9 | .212, .203 | .004, .003 | .183, .348 | .043, .002 |
| 1 of 20, round 1; **seed 2** | .382, .488 | .165, .105 | | |
| 1 of 20, round 9; **seed 2** | .089, .110 | .003, .004 | | |
| 15 of 300, round 1 | .382, .435 | .044, .116 | .263, .424 | .093, .096 |
| 15 of 300, round 9 | .205, .199 | .004, .003 | .185, .373 | .080, .002 |
| 1 of 300, round 1 | .063, .080 | .041, .021 | .076, .090 | .059, .041 |
| 1 of 3,000, round 1 | .017, .023 | .019, .019 | .061, .042 | .058, .039 |

| Twenty honest banks | Before | **After** |
|---|---|---|
| Equal, or one has a column that the others lack | 0, 0 | 0, 0 |
| Each has its own factor on the amounts | 0, 0 | .001, 0 |
| 5 countries, 90% domestic | 0, 0 | .001, 0 |
| 10 countries | .005, 0 | .008, 0 |
| 20 countries | .012, 0 | .013, 0 |
| Sorted by credit limit | .007, .007 | .007, .010 |

**For one bank in 20, the target of 0.02 is missed by up to 0.145 from round 1 on, and by 0.023 from round 9 on. The honest target of 0.01 is missed by 0.003 with 20 countries,** as it was by 0.002 before.

### What was tried then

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

### What remained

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
- The second costs honest banks nothing here, and cuts the worst loss from 0.39 to 0.08. A stronger attacker [gets 0.23](#what-was-tried-then), so it was not built in this form. It needs a fourth segment, and so one more proof per
  submission: in the present one, a bank would spend the norm of its 78 other codes per channel on the first levels. It also needs a third histogram, and a field in the certified profile. A bank that exceeds the bound
  should carry the excess into its second level, so that a change at all banks stays exact; that was not simulated.
