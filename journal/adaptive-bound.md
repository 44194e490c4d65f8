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
