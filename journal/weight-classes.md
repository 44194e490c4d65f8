# Weight classes

## Problem

With banks of 300 to 60,000 rows, the bound leaves the largest a tenth of its update, and a bound that spares it lets attackers win. Simulations
favored integer weights after clipping, with a mean near 4. But a weight that one bank alone has exposes that bank, and which weights are rare depends
on who is accepted. That is known only at the seal, while folds and mask sums grow from the first acceptance on.

## The classes

NumPy, no quantization, 30 rounds, momentum 0.5, means of three seeds, with Adam / SGD at the banks:

| Weights | Ten banks | 100, log-normal |
|---|---|---|
| By size, unclipped, no momentum | .834 / .824 | .836 / .781 |
| `round(4 * size / mean)` | .830 / .812 | .819 / .776 |
| **Powers of two, with demotion** | .830 / .813 | .819 / .775 |
| Powers of four, with demotion | .829 / .816 | .816 / .769 |

Powers of two lose nothing, and were built first. That was a mistake for privacy: the aggregate modulo 2 or 4 is the sum of the lightest classes alone. At the
step of a large roster a coordinate is mostly -1, 0 or 1, so the residue is the value. A simulation had 3,000 banks with independent Gaussian updates, stochastic rounding, and the best
estimate from the sum modulo 2 to 17. The victim's two companions collude:

| Accepted besides the victim's group | Weights | Correlation at 0.67 steps per coordinate | At 680 steps |
|---|---|--:|--:|
| The 1,888 banks from the third class up; σ = 0.5 | 1, 2, 4, 8, 16 | 0.86 | 0.01 |
| The same | **1, 2, 5, 9, 17** | 0.01 | 0.01 |
| 1,500 banks of weight 9 | Any | 1.00 | 0.01 |

Pairwise coprime weights remove the attack unless one class alone reaches `min_participants`. Nothing removes the other one: three banks of weight 61 among the
lightest half of a roster with σ = 1.5 give a correlation of 0.84. Only a higher class floor helps there, and the threat model says so.

Demotion leaves a case open: the lightest class has no lower one. Pulling the next class down to it would let one light bank turn 90 banks of weight 5 into weight 1, and no
weight would be final before the seal. Promoting the remainder moves two banks at most, and a class with three banks of its own is final. The modulus has room for the promotion.

## Sums whose weights change

Only the chosen options were built, so the others have no measurement.

| For folds | Against it |
|---|---|
| Leave the bodies of small classes unfolded until the seal | A fold is a prefix of the acceptances, and those receipts would depend on ingest nodes |
| Read the bodies again when their weight changes | The same dependence |
| One sum per class, combined after the seal | Up to seven times the bytes in every fold, and a step more after the deadline |
| **The weighted sum so far, plus the plain sum of each class that is still small** | Such a body is read twice |

With the last, every fold is the sealed sum of its own bodies. The log, the seal, the rescue of a sum and the recount after a failed audit did not change.

Mask sums need no such copies, since a mask follows from its commitment. The signer expands the masks of a small class again with the difference of the weights. A sum per class and
subset would have cost up to 21 more vectors, of 256 MB each at 2^26 parameters, and code that could release one.

## Where the sizes live

The first plan put sizes in the roster and weights in the announcement. That meant a new encoding, a check in snapshots, work in the eviction, and no bank of 0.2. Instead
they are only in the operators' chain, whose head the announcement already names. The class floor is in the order, not only in each coordinator's file: two holders of a subset with
different files would otherwise release two weightings of one set.

A bank needs only the modulus and the divisor. `bank_count` already selects the modulus, so it became the bound on the total weight, and the aggregate carries the divisor. Six banks with the binary of 0.2 took
part in a round with sizes, under the training rules of 0.2, and the model had the weighted mean. The price is that a bank cannot check the class floor before it submits, and that the report's
modulus is as wide as the others.

## On the service

[docs/sizes.md](../docs/sizes.md#results) has the figures. The first runs with 100 banks had rounds of 7 s on a machine with a load average of 300, and 11,009 of 15,000 updates
missed their rounds. They gave 0.809 against a reference of 0.857, which says nothing about the weights.
Later runs held round time with a failpoint, but only one seed of 100 banks was completed on that machine. It matched a floating-point simulation of the rule to four digits, with and without attackers.

The task of `examples/unequal_banks.py` is not the one on which the classes were chosen, and with 100 banks its gap to the reference is 0.037, not 0.017. Momentum 0.75 narrows it only to 0.033 in that simulation,
and attackers that raise the median norm to 0.026. That points to the bound, not to the weights. Unrounded weights were not tried on this task.
