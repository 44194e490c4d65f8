# Room for sizes in the modulus

## Problem

With 11,213 banks, 16-bit bounds and log-normal sizes, the settings were refused. A sum must stay below 2^30, and the total weight was several times the roster.

The first guess was that the weights' bound is too large. It is not: by default it falls with the roster, to at most `2^26 / n` for 16,700 to 33,000 banks at 20,000,000 parameters. The two other segments had fixed bounds:

| Segment | Bound | Largest total weight | Banks, at a mean weight of 6 |
|---|--:|--:|--:|
| Running statistics | 32,767 | 32,769 | 5,500 |
| Report | 4,095 | 262,208 | 44,000; 17,500 at the worst sizes |

So by default a model with batch normalization could not have sizes beyond about 5,500 banks.

## The total weight is at most 15 per bank

A bank has the exponent `e >= 1` only if `4 * size / mean >= 0.75 * 2^e`, and a nominal weight is at most `1.25 * 2^e`. So each weight is at most `max(1, 6.67 * size / mean)`, and the nominal total at most `7.67 n`.
Fewer than `f` banks are promoted, each to at most the heaviest weight. Sizes are capped at the `f`-th largest, so the heaviest class has `f` banks, and the promotions add at most its `6.67 n`. That makes `14.4 n`.

## Options

| Option | Result |
|---|---|
| Derive the bounds from the round's total weight | The finest steps. But the plan would depend on the sizes, so a revocation could change a scale, and three places that resolve plans would need the classes |
| **Derive them from 15 times the roster** | The plan needs no new input, and no order or revocation can overflow it. A roster without sizes gets coarser statistics than it needs |
| A modulus above 2^31 | Every vector kernel and the link tests assume 32-bit residues |
| An unweighted modulus for the report | Right in principle, but it changes the layout of the proof, and does nothing for the statistics |

The statistics keep 32,767 steps up to 2,184 banks, and have 23,860 at 3,000 and 2,386 at 30,000. With 2,386, the published means and variances were within 0.2% of those with 32,767, raw features included
(`large_roster_has_fewer_steps_per_level_and_the_same_statistics`). The bound stops at 1,023, so beyond 69,000 banks some sizes are refused again, with the error that names the remedy.

On a local cluster with 30,000 enrolled banks, log-normal sizes, default settings and a model with running statistics, release 0.4 refused the sizes. Now a round opens and a bank gets its receipt, at 2,000,000 and at
20,000,000 parameters. No round with all 30,000 banks was run.

An explicit `bits = 16` is still refused when it does not fit, since lowering it would overrule the operator.
