# The adaptive L2 bound

## Problem

The default bound was `max(1, sqrt(d) / 256)` in every round. It clipped 80 to 90% of the update of Flower's quickstart away, in silence, and it was four times too loose for the credit
model, where ten sign-flipping banks in 100 cost 0.027 ROC-AUC. No constant suits both. The service cannot see a norm, so banks have to report theirs inside the masked sum.

## Counting each bank once

| Report | What one cheater can do within the proven bounds |
|---|---|
| One-hot bin with `B = N = 1` | One vote. But metrics need a large `B`, so they would need a third proof |
| One-hot bin of height `H` next to the metrics, `N` about `H^2` plus their share | Spread `H / sqrt(129)` over 129 bins: 11 votes, and more with the metrics' share, with either sign |
| **One flag of `B` or `-B` per edge: is the norm below it?** | Move each cumulative count by one, like an honest bank. No norm bound is needed, so metrics share the segment |

The flags reveal the same histogram as one-hot bins. Flags of `0` and `B` would have let a cheater count twice by sending `-B`.

## The multiple

A floating-point simulation of `examples/federated_credit.py`: 100 banks, 60 rounds, means of three seeds, the exact median, and a bound that falls by at most 20% per round.

| Multiple of the median | ROC-AUC, honest | With 10 sign flips | Honest updates clipped, without attackers |
|---|---|---|---|
| 1 | 0.7612 | 0.7538 | 44% |
| 1.25 | 0.7624 | 0.7542 | 18% |
| **1.5** | 0.7627 | 0.7534 | 4.8% |
| 2 | 0.7628 | 0.7508 | 0.1% |
| 3 | 0.7628 | 0.7437 | 0 |
| The former fixed bound of 1, on a cluster | 0.7628 | 0.7355 | |

Plain FedAvg scores 0.7628. The attack's cost grows quickly above 2, so bins of a factor of 2 would have been too coarse. With four bins per doubling and interpolation, the estimate is within 25% for
one bank and much closer for many, and 1.5 times it never clips the median bank. The decay of 0.8 was not tuned.

## The first round

Round 1 has no median. It first kept the former default, 1 for small models, which left a quarter of each update of Flower's quickstart; in round 3 two seeds of three were still 0.0202 behind plain FedAvg. A wider
first bound also admits more of an attack. The same simulation, with the multiple 1.5:

| First bound | Least fraction kept for round 2 | With 10 sign flips | With 10 colluders |
|---|---|---|---|
| 1 | 0.8 | 0.7534 | 0.7596, on a cluster |
| 4 | 0.1 | 0.7530 | 0.7596 |
| 8 | 0.8 | 0.7494 | 0.7566 |
| **8** | **0.1** | 0.7521 | 0.7591 |
| 16 | 0.1 | 0.7515 | 0.7561 |

The slow fall costs more than the wide start, so the first bound may fall to a tenth at once. It does not fall further, so that a first round with almost no training does not clip the second.

A coordinate bound of 8 made the steps of round 1 eight times coarser, and the tests that compare a small update with the published model to 1e-4 failed. The first round therefore keeps the steps of a bound of 1, and widens only the norm. On a cluster, that
gives 0.7524 with sign flips, and the quickstart is at most 0.010 behind in any round of three seeds.

Not built: scaling the mean of a round up by the ratio of the median to the bound. That would suit any norm, but the model could then move further than the announced bound, on the strength of reports that are not proven.

## The coordinate bound

Its default was 32 times the RMS coordinate of an update at the L2 bound. The largest coordinate of an SGD update was up to 388 times its RMS ([quantization.md](quantization.md)), which passed only because the L2 bound was
twelve times too loose. With a tight L2 bound it would have been clipped by a factor of 8, and an update to a few rows of an embedding by more.

| Option | Verdict |
|---|---|
| Follow a second histogram, of the largest coordinate | Not built. The banks with the sparsest updates are the small ones, and a median would clip exactly those |
| **The L2 bound itself, at 16 bits** | Clips nothing. Rounding noise at 2,000,000 coordinates rises from 0.04% to 1.8% of the bound; it is unbiased and averages out |

At 8 bits the same choice gives noise of several times the update, so the old ratio stays there, and clipping is logged and counted.

## Where the state lives

The next plan must follow from signed data, also after an aborted round, which has no report. The optimizer state is a blob that the replicated state machine cannot read, and "the latest published certificate" would
make a signer keep more than the previous one. The median and the bound are therefore part of the model state, which every certificate names and an abort repeats.
