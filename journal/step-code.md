# The step as a coded sum

## Problem

The exact sum of 3,000 banks takes 3 MB at 2,000,000 parameters, and its delivery is most of the close. The [block code](compact-step.md) took 1 MB, but
[withheld a small weight](bugs/compact-step-withholds-a-small-weight.md) beside large ones, which cost a regression 0.2 of ROC-AUC. So the default was the slow one.

## What to round

An earlier simulation compared the candidates: 3,000 banks, 18 rounds, five seeds, each code forced. Cells are the worst loss of ROC-AUC.

| Code | Amounts in dollars | In cents | Credit data | Embedding |
|---|--:|--:|--:|--:|
| Exact, with another rounding seed | 0.0009 | 0.2060 | 0.0009 | 0.0001 |
| **Bins that follow the noise, coarseness 16** | 0.0012 | 0.0042 | 0.0011 | 0.0001 |
| The same with error feedback | 0.0012 | 0.2140 | 0.0011 | 0 |
| One grid of `sqrt(n / 6)` | 0.0020 | 0.2196 | 0.0001 | 0.0006 |
| Logarithmic levels | 0.0289 | 0.0083 | 0.0021 | 0.0015 |
| A scale from earlier rounds | 0.0084 | 0.0125 | 0.0011 | 0.0045 |
| 4-bit blocks | 0.2259 | 0.2268 | 0.0729 | 0.0001 |
| The same with two exact outliers per block | 0.2232 | 0.2270 | 0.0171 | 0.0001 |

Feedback hurts, because the banks already correct what was not applied, so the remainder corrects it twice. With 10 and 100 banks, bins cost 0.0095 and 0.0049; hence the lossless sum up to 256 participants.
The limit counts participants, not the roster or the weight, since the noise is that of the updates in the sum. With sizes, the bins use the total weight, a lower bound on the sum of the squared weights.

`docs/training-results.md` has the same experiment with the product's code and three other seeds. The models are small, so 400,000 values of a dense network's sum were appended, in the same tensor or in
another, to force the coarsest bins. The network beside raw coefficients has 64 hidden units.

## The entropy code

The sums came from a PyTorch transcription of `examples/fraud_task.py`: 3,000 banks of 512 rows, one epoch, default clipping, rounding and momentum. Rounds that were not encoded had 60 banks, or 600 for the embedding.
A dense network under SGD was not finished; the earlier simulation gave it 1.08 MB.

- **rANS from `constriction`, not `pco`.** `pco`'s encoder uses floats, so an auditor could not be sure to get the same bytes. The library's own models build tables from floats too, so the tables are ours.
- **Tokens of three leading bits were not enough.** That was the first version, with at most 247 tokens. In round 1 of Adam every bank moves every weight by the same two steps, so the sums are two narrow peaks near
  5,600, and the raw low bits cost more than the peaks' entropy: 1.31 MB, and 2.83 MB lossless, above the order-0 entropy of 2.55. A split of 3 to 8 bits per context gives 0.89 and 2.43. The other sums gained under 1%.
- **Contexts** save 23% against the order-0 entropy on the dense network in round 12, and 1% to 5% on the embedding, whose 16 columns have no classes.
- **The coarseness comes from histograms**, with an integer logarithm, so only one code is written. A float estimate as a filter was rejected: the coder starts at state 0, so leading tokens can cost less than their entropy, and the
  estimate would not be a lower bound.
- **Tables for small magnitudes** cut a step from 79 to 52 ms on one busy core.

A coordinator needs about 35 ns per coordinate and a bank 16, against 5 for the exact step. On four cores that is some 25 ms of a close whose delivery takes seconds, so the coder was not interleaved or vectorized.
Each further coarseness that is tried costs a pass, and magnitudes beyond the tables cost a division: the worst sum took 59 ns.

## The step names its own rule

The header holds the optimizer, the scale, the total weight and the new statistics. A bank then needs neither the announcement nor the report to apply a step, and can apply the steps of rounds that it missed.
It does need the optimizer state, which the block code spared it. `model get --base` keeps that in the state directory; without this, a command-line bank would have gone back to 8 MB per round.

Banks no longer apply the block code. They download the model after such a round, and `operator resume` moves a cluster off it.

## The checker

It shares no code with the service, and choosing the coarseness would need a copy of the whole entropy model. So it implements only the bins, and accepts the model of any of the four coarsenesses where rounding is allowed.
A lost or doubled update still changes many bins.

A cluster with 300 simulated banks and 70,000 parameters published two rounds at coarseness 4, in 36 KB instead of 63 KB, and the checker recomputed both models.

Its `training` updates imitate the dense network in round 12. The quantiles 50%, 90% and 99% of the magnitudes of their sum are 20, 466 and 1,658, against 24, 489 and 1,643. Its rows have no columns, so
the lossless size is 1.78 MB instead of 1.46. The `mixed` updates have 26, 63 and 100.
