# The bits of an upload

## Problem

With 16-bit updates, the sum of 3,000 banks needs 28 bits per coordinate, and uploads are most of a round's bytes. The old `bits = 8` kept four steps per RMS coordinate and clamped at 2% of the L2 bound, which ruins a sparse update.

## Method

One step at 2,000,000 parameters, in simulation, with the two large models of `examples/fraud_task.py`. Twelve banks of 512 rows stand for the roster. The *bias* is the error of the expected mean, from clamping and from the
headroom for rounding. The *noise* is the rounding error of the roster's mean. Both are relative to the mean of the L2-clipped updates. Cells are bias / noise, in percent.

| Banks, bits | `B`, L2 bound in steps | Sparse, SGD | Sparse, Adam | Dense, SGD | Dense, Adam |
|---|---|---|---|---|---|
| 256, 24 | 32,767, 32,767 | 0 / 0 | 0 / 0 | 0 / 0.2 | 0 / 0.3 |
| 257, 22 | 8,160, 8,160 | 0 / 0 | 0 / 0.1 | 0 / 0.7 | 0 / 1.3 |
| 1,000, 22 | 2,097, 2,097 | 0 / 0.1 | 0 / 0.2 | 0 / 1.2 | 0 / 2.5 |
| **3,000, 22** | 699, 1,414 | 0 / 0.1 | 0 / 0.1 | 0 / 1.0 | 0 / 2.3 |
| 3,290, 22 | 637, 1,414 | 1.8 / 0 | 0 / 0.1 | 0 / 0.9 | 0 / 2.2 |
| 3,000, 20 | 174, 1,414 | 51 / 0.1 | 0 / 0.1 | 0.7 / 1.0 | 0 / 2.3 |
| 3,000, 20 | 174, 707 | 32 / 0.1 | 0 / 0.2 | 0 / 1.7 | 1.6 / 4.9 |
| 3,000, 20 | 174, 354 | 0 / 0.2 | 0 / 0.5 | 18 / 2.5 | 44 / 6.8 |
| 3,000, 20 | 174, 174 | 0 / 0.3 | 0 / 1.2 | 51 / 2.9 | 72 / 7.2 |
| The old `bits = 8` | 127, 5,612 | 79 / 0 | 0 / 0 | 22 / 0.3 | 0 / 0.5 |

Sparse SGD puts 47% of the bound into one coordinate, so `B` must be about half of the L2 bound. A dense update needs about one step per coordinate, or its rounding noise uses up the proven norm. Together these give
`B >= 0.45 * sqrt(d)`, and the rule takes the smallest modulus that allows it. A modulus below 22 bits would add noise just where few banks average it. Other dimensions follow by this scaling, and were not simulated.

No `B` of 127 serves both kinds of update, so `bits` is raised instead of refused: an upgraded cluster that has set it keeps running.

## 20 bits

No fixed step suits all four columns. A step that follows the mean shares that banks report as clamped and as lost to headroom does, but reports are not proven. The bias after eight rounds of such a controller, with four banks:

| False reports | Sparse, SGD | Dense, SGD |
|---|---|---|
| None | 0 | 0.8% |
| 5% claim clamping; headroom | 0; 2.2% | 3.7%; 6.6% |
| 20% claim clamping; headroom | 0; 31% | 25%; 21% |

False reports steer it, so 20 bits were not taken. A controller on medians might resist, at the cost of two more histograms in the report; it was not tried.

## On the service

[docs/training-results.md](../docs/training-results.md#2000000-parameters) compares the defaults with 16 bits and the exact step. A first comparison differed by up to 0.0036 per seed, because 3% of the updates missed their
short rounds. A tenth of them missing costs up to 0.008, which hides the effect; with none missing, no seed differs by more than 0.0005.
