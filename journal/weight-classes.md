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
lightest half of a roster with σ = 1.5 give a correlation of 0.84. Only a higher class floor helps there: see [the review](#the-review).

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

These runs preceded the [step gain](step-gain.md), with which [docs/sizes.md](../docs/sizes.md#results) has the figures. The first runs with 100 banks had rounds of 7 s on a machine with a load average of 300, and 11,009 of 15,000 updates
missed their rounds. They gave 0.809 against a reference of 0.857, which says nothing about the weights.
Later runs held round time with a failpoint, but only one seed of 100 banks was completed on that machine. It matched a floating-point simulation of the rule to four digits, with and without attackers.

The task of `examples/unequal_banks.py` is not the one on which the classes were chosen, and with 100 banks its gap to the reference is 0.037, not 0.017. Momentum 0.75 narrows it only to 0.033 in that simulation,
and attackers that raise the median norm to 0.026. That points to the bound, not to the weights. Unrounded weights were not tried on this task.

## The review

The first version had a fixed floor of 3, and a warning in the threat model. An independent review showed what a hacked site does with it, by choosing who is left out:

- Of 300 Zipf sizes, it keeps a heavy bank, two colluders and 147 light banks. The sum's cosine with that bank's update is 0.98, against 0.08 without sizes.
- Of 97 equal banks and 3 small ones, two of which collude, the sum modulo the large weight gave 92% of the third's coordinates. Promotion did not help: three banks were a full group.
- It raises three heavy cheaters from 17% to 57% of the weight, since the quorum counted banks.

The cosine and the share below are for those 300 banks, and the worst over all mixes of the heaviest and the lightest. The three cheaters have 15% of a full round at a floor of 3, and 2% at 75.
The ROC-AUC is the floating-point simulation's, over five seeds; `m` is `min_participants`, half of the roster.

| Rule | Cosine | Cheaters' share | Ten banks | 100 banks |
|---|--:|--:|--:|--:|
| Floor 3 | 0.98 | 56% | 0.824 | 0.820 |
| Floor 3, and the weight quorum, which all rows below have | 0.88 | 34% | 0.824 | 0.820 |
| Floor 10, the reviewer's proposal | 0.34 | 19% | 0.797 | Not run |
| Floor `max(3, m / 4)` | 0.15 | 4.5% | 0.824 | 0.810 |
| **Floor `max(3, m / 2)`** | 0.11 | 3.3% | 0.824 | 0.799 |
| No sizes | 0.08 | 2% | 0.797 | 0.778 |

A floor of 10 leaves ten banks unweighted, 0.034 behind their reference, and is still 9 colluders among 3,000. A floor of `m` would keep all of the privacy, and gives ten banks 0.808. Half of `m` halves the
colluders that an update withstands at any roster size, and is the largest simple fraction that leaves ten banks at 3. It costs 100 banks half of their gain. We chose it over a quarter because privacy should be the default,
and an operator who prefers accuracy can lower `min_participants`. Ten banks still withstand only one colluder: their three largest have 91% of the rows, and no rule both weights and hides them.

The floor is derived from the announcement, not computed by `set-sizes`, so it follows later changes of the roster and the settings. The existing promotion then covers the 3 small banks.

Below the weight quorum the round falls back to equal weights. An abort would have let a few absent large banks stop the training. The quorum counts nominal weights, which only grow with each acceptance, so a
class's weight still becomes final; applied weights can fall. Until then every class but the lightest needs a plain sum in the folds, and its masks are expanded a second time. A higher floor also keeps more
classes provisional. Neither cost was measured.

Two smaller faults: a signer checked its class floor on entering a round, which also blocked the abort, and now checks it at the seal. And a bank that was revoked and enrolled again inherited its size.

A revocation derives the classes again, and was the one order that did not check the modulus. Of 7,003 banks, revoking one of three huge ones took the total weight to 35,025, and no round opened afterwards. It is now refused, with the
remedy. Falling back to equal weights would have kept the revocation, but changed the training without an order.

## Small rosters

The review left ten banks a floor of 3, since a floor of 5 cost them 0.016. The [step gain](step-gain.md) has since removed that cost. Version 3 of the rules raises the floor to `min_participants`, up to 10. In floating
point, on seeds 0 to 4, with all ten banks in every round:

| Rule | Weights | Cosine | ROC-AUC |
|---|---|--:|--:|
| Floor 3 | 9 for three, 1 for seven | 0.98 | 0.8411 |
| **Floor 5** | 9 for five, 1 for five | 0.58 | 0.8409 |
| Groups of 5, with the sizes capped at the third largest | 2 for five, 1 for five | 0.58 | 0.8367 |

With the default `min_participants`, up to 20 banks form two groups only if nearly all are accepted. Such a round, and a roster with fewer large banks than the floor, has equal weights, and keeps the step gain.
