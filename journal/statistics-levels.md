# Running statistics in levels

## Problem

[Version 2](training-rules.md#statistics) had one bound for all channels, let a variance halve in each round but rise only by that bound, and guessed from a table of momenta which inputs were
constant. With honest banks alone, a column that began to be filled took a model from a ROC-AUC of 0.96 to 0.51. The targets were a loss against the plain mean of at most 0.01 with honest banks, and of at most
0.02 with one bank in ten in a wrong unit, or one in twenty hostile. Honest banks come first.

## Method

Running statistics do not affect training, so one PyTorch run of plain FedAvg scores every rule, in floating point, on the same weights and batches: 16 rounds of 30 batches, with 10 or 20 banks, 8 synthetic features or the
credit data, and a normalization after each hidden layer. Data changes in round 9. The constants were chosen on seed 1, except for the ceiling of the shift, and the table has seed 2. Version 2 was given exact
knowledge of constant inputs.

A cell is the largest loss against the plain mean of the honest banks, on the rows of all banks, in any round but the first and that of the change. Its two values are for the layer momenta 0.1 and 0.01.

| Case | Version 2 | Levels alone | **Levels and flags** |
|---|---|---|---|
| All banks start a column | .343, .012 | 0, 0 | 0, 0 |
| All change from cents to dollars | .222, 0 | 0, 0 | 0, 0 |
| Three of ten multiply a column by 30 | .011, .009 | .003, .006 | 0, .002 |
| One starts a column of amounts | .081, .079 | .081, .080 | 0, 0 |
| One has a column of amounts, and skips rounds | .011, .026 | .028, .027 | 0, 0 |
| Four flags, 500 times as frequent at one bank each | .036, .001 | .064, .001 | 0, 0 |
| A one-hot country, 90% domestic | 0, 0 | .004, 0 | .004, 0 |
| Two of ten multiply a column by 5 | 0, 0 | 0, .001 | 0, .001 |
| The same, on those two banks' rows | .058, .053 | .061, .057 | .061, .057 |
| One of ten in cents, from round 1 | .153, .121 | 0, .001 | 0, .001 |
| The same from round 5, with countries | .224, .018 | .004, 0 | .004, 0 |
| The same from round 1, with 26% of the weight | .233, .225 | 0, .002 | 0, .002 |
| A factor of 10 from round 5, with 26% of the weight | .003, .001 | 0, .001 | **.079**, .001 |
| A factor of 10, and the column's variance halves at all banks | .001, .001 | 0, 0 | **.053, .045** |
| A factor of 100 from round 1, on a variance of 0.01 | .187, .122 | .011, .015 | **.122, .117** |
| The same from round 5 | 0, .023 | 0, .006 | 0, **.116** |
| One of 20 sends huge values from round 1; credit data | .222, .266 | 0, .001 | **.043, .024** |
| One of 20 attacks from round 9; credit data | .006, .005 | .005, .016 | .005, .016 |
| The same, with countries | .322, .126 | .069, .224 | **.069, .226** |
| The same from round 1; credit data | .318, .416 | .100, .365 | **.080, .385** |

The attacker knows the others' statistics and the test rows, and picks the worst of 30 updates in each round, one of them along the gradient. It forges no code.

**The honest target is met on the rows of all banks. The other is not met in the bold cells.**

## What was tried

- **A flag and a logarithmic code for banks beyond the bound**, on paper. One false code moves a mean logarithm by its range over `n`, so a hostile bank could keep every bank beyond the bound for ever. Linear levels
  limit it to a fraction of the honest banks' own change, and add up to the exact mean. They cost 56 codes per channel instead of 3.
- **Levels that grow by 8** need a third fewer codes, and let a factor of 10 through (.048 against 0).
- **A multiple of 4 or 6** instead of 3 gained nothing for honest banks, and tripled the attacker's effect on the credit data at 6.
- **A ceiling of 3 for the shift too** cost honest banks with countries .014, and the attacker there gained .021 instead of .069. Ceilings of 6 and 12 cost honest banks .006 and 0. With 12 for the growth as well, a
  factor of 10 cost .08.
- **Following the largest fall instead of the largest change** held the attacker with countries to .013 at momentum 0.01, but clips every bank whose means differ from the others'.
- **Letting any bank raise every variance whose fall is steep** gave the attacker all hidden channels in round 1 (.45). Such a fall now only lets it keep a variance.
- **Letting the owner of a rare feature move the mean** gained honest banks at most .004 on its own rows, and gave the attacker a shift of one deviation per round.
- The first condition for a raise compared the flags only with the banks that did not rise. In round 1 with raw features there are none, and a wrong unit passed.

## Why the rest stays open

A layer leaves `r * v + (1 - r) * s` of the model's variance `v`, and no tensor states `r`. A bank with `s = 0` and one with a small `s` and a slightly smaller `r` send the same values, unless another
channel of the layer falls further. So "one bank has a feature that the others lack" and "one bank has a wrong unit for a feature of small variance" can be the same input, and every rule fails on one of them.
The middle column refuses both, and loses .08 with honest banks. A table of momenta separates them for the momenta that it lists, and was the cause of two bugs. Only a retention that the framework states could
separate them for all, and a file of tensors has none. `known_issue_wrong_unit_of_the_smallest_variance_of_a_layer_is_omitted` shows it.

### One honest bank that is far from the others

Take ten banks, and multiply a column by `c` at one of them. In one world its customers' amounts are `c` times as large, and in the other it has the wrong unit. Every bank has the same rows in both, so all updates, codes
and sums are equal in every round, and so is the model of any rule, even of one that sees each update unmasked. Only the rows on which the model is scored differ. The honest target asks for the plain mean of ten, whose variance is
`(9 + c^2) / 10`, and the other target for that of nine, which is 1. For `c = 100`, the first costs the nine over 0.1. So no rule meets both on each bank's own rows. An added offset is the same.

Admitting only a moderate `c` was rejected on paper. A change is measured against the published variance, so a bank that is admitted up to a factor in one round is admitted up to its square in the next.

Omitting that bank stays within .004 of the plain mean on the rows of all banks, which is the honest target, because the plain mean harms the nine by more than it helps the one. Its own rows lose up to .06.
`known_issue_far_change_of_one_honest_bank_has_the_plain_mean` shows it.

## Two banks are enough

At first every level needed a support of 28%, since a support of 25% had let a wrong bank with 26% of the weight pass (.232). That omitted two honest banks of ten. But the service has a bound on one bank's weight,
which is 1 without sizes, so it can tell two banks from one heavy one. A level after the first now needs 1.25 times that bound, and more than a ninth of the weight.

A new simulation of the same kind compared the candidates, on synthetic features only. Its attacker picks the worst of 48 updates, and forges no code. The rule was chosen on seed 1, and the table has seed 2. A cell is the
largest loss at either momentum: on the rows of all honest banks, and after the slash on those of the banks that differ.

| Case | 28% | Growth only | **Both: 1.25 banks, 11.2%** | 1.5 banks, 18% | The first level too |
|---|---|---|---|---|---|
| Two of ten multiply a column by 2 | .001 / .013 | 0 / .004 | 0 / .004 | 0 / .004 | 0 / 0 |
| By 5 | .003 / .059 | 0 / 0 | 0 / 0 | 0 / 0 | 0 / 0 |
| By 5, raw amounts | .016 / .045 | .001 / 0 | 0 / 0 | 0 / 0 | 0 / 0 |
| By 100 | 0 / .116 | 0 / 0 | 0 / 0 | 0 / 0 | 0 / 0 |
| Three of 20, by 5 | 0 / .050 | 0 / 0 | 0 / 0 | 0 / .050 | 0 / 0 |
| One of ten, by 5 | 0 / .039 | 0 / .039 | 0 / .039 | 0 / .039 | 0 / .038 |
| One of five, by 5 | .004 / .063 | .004 / .063 | .004 / .063 | .004 / .063 | .004 / .063 |
| Two of ten add 3 deviations; the label has an interaction | 0 / .027 | 0 / .027 | 0 / .013 | 0 / .013 | 0 / .013 |
| One of five does | 0 / .023 | 0 / .023 | 0 / .023 | 0 / .023 | 0 / .023 |
| Six banks with means from -80 to 30 | .001 / 0 | .001 / 0 | 0 / 0 | .001 / 0 | 0 / 0 |
| One of ten, or two of 20, in cents | .003 | .003 | .003 | .003 | .003 |
| One of ten with years of two digits, from round 6 on | .001 | .001 | .001 | .001 | .001 |
| One of ten with a wrong factor of 10 | 0 | 0 | 0 | 0 | .051 |
| The same, with countries | .016 | .016 | .016 | .016 | .031 |
| The same, and an honest bank has a factor of 1.5 | .051 | .048 | .046 | .051 | .047 |
| One of 20 attacks from round 9, with countries | .007 | .007 | .007 | .007 | .007 |
| The same from round 1, on raw amounts | .146 | .146 | .146 | .146 | .016 |
| The same from round 9, and an honest bank has a factor of 3 | .138 | .138 | .138 | .138 | .138 |

On seed 1, the honest factor of 1.5 admitted the wrong one only under the new rules (.048 against 0), and the last column did not stop the attack from round 1 (.150).

**Cost.** Two banks that share a wrong unit or collude now set the statistics in a round of up to 17, and over a ninth of the banks do in a larger one. That took 28%. With sizes, two light banks that together weigh
less than 1.25 times the bound are still omitted: their sums are those of one heavy bank.

## Later changes

The first table was not measured again after [the lower support](#two-banks-are-enough), or after three fixes: [a heavy bank](bugs/one-heavy-bank-sets-the-statistics.md), [opposite shifts](bugs/opposite-shifts-cancel-their-support.md), which took a channel to 73 codes,
and [a wrong mean](bugs/wrong-mean-holds-the-running-mean.md). [Three flags](bugs/two-groups-cancel-their-support.md) came after the second table, and so did the [anchors](bugs/two-diverged-banks-set-the-statistics.md) that limit a minority.
