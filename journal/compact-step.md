# The compact step

This is the block code of versions 1 to 3 of the rules. [The coded sum](step-code.md) has replaced it.

## Problem

3,000 banks download 15 GB per round, and that is the largest part of the turnaround's floor. The exact sum has 20 bits per coordinate, of which
training needs few. Lossless packing had already given all it could ([model-delivery.md](model-delivery.md)). A bank must still be able to check a
certified hash, so the rounding has to be part of the model's definition, not of its transport.

## Which coordinates share a scale

A NumPy transcription of the rule ran on float FedAvg, without a cluster, with the networks of `batch_norm_credit.py` (5,905 parameters, 20 rounds, 5 seeds) and
`flower_digits.py` (62,006 parameters, 2 rounds, 3 seeds). The error is that of rounding one step, relative to its L2 norm, as credit / digits.

| One scale per | Extra bits per coordinate | 8 bits | 6 bits | 4 bits | 2 bits |
|---|--:|--:|--:|--:|--:|
| Model | 0 | 2.5 / 3.2% | 10 / 12% | 39 / 42% | 94 / 96% |
| Tensor | 0 | 1.3 / 1.9% | 5.5 / 7.3% | 23 / 28% | 87 / 90% |
| 1,024 | 0.02 | 1.5 / 1.3% | 6.0 / 5.1% | 24 / 21% | 87 / 87% |
| 256 | 0.06 | 1.0 / 0.9% | 4.1 / 3.7% | 17 / 15% | 79 / 77% |
| **64** | 0.25 | 0.7 / 0.7% | 2.9 / 2.7% | 13 / 12% | 70 / 66% |
| 32 | 0.5 | 0.6 / 0.6% | 2.4 / 2.3% | 11 / 10% | 64 / 60% |

One bit halves the error, so a quarter of a bit is worth 16%. Going from 256 to 64 gains 25 to 30% for 0.19 bits, and from 64 to 32 only 14 to 16% for 0.25 bits. Blocks also need
no second pass for a global maximum, and no knowledge of the tensors.

## What that does to training

Mean gaps to the exact step, in the same runs. Digits are scored after round 2, while accuracy still climbs (0.937); one image is 0.0025.

| Bits | One scale per | Remainder | Credit, ROC-AUC | Digits, accuracy |
|---|---|---|--:|--:|
| 4 | Model | kept | -0.0002 | +0.004 |
| 4 | Tensor | kept | 0.0000 | -0.001 |
| 4 | 256 | kept | -0.0004 | +0.002 |
| 4 | 64 | kept | -0.0004 | +0.002 |
| 4 | Model | dropped | +0.0007 | 0.000 |
| 4 | 64 | dropped | -0.0001 | +0.003 |
| 2 | Model | kept | +0.0009 | -0.580 |
| 2 | Tensor | kept | +0.0004 | -0.178 |
| 2 | 256 | kept | -0.0006 | -0.030 |
| 2 | 64 | kept | -0.0004 | -0.014 |
| 2 | 64 | dropped | -0.0001 | -0.003 |

- At 4 bits no option differs from the exact step by more than the seeds do. The blocks matter at 2 bits.
- **A wrong guess: the remainder does not improve these scores**, and at 2 bits it hurts. A likely cause is that banks train from the rounded model and make up the missing part themselves, which the
  remainder then adds again. It is kept because of the promise: without it, a coordinate that is always below half a unit of its block never moves, and part of a receipted update is lost for good. With it, the
  model plus the remainder is the sum of the exact steps, up to float rounding.

[training-results.md](../docs/training-results.md#the-compact-step) has the runs on real clusters.

## Other choices

| Question | Chosen | Not built |
|---|---|---|
| Rounding | To nearest | Stochastic rounding needs a shared seed and has twice the variance, and the remainder already removes the bias |
| The scale | The upper 16 bits of a binary32, truncated | Rounding up can overflow. A truncated scale times a code is exact and finite, so a bank's only rounding is one addition |
| Running statistics | Their new values, whole | They are few, and a rounded variance could become negative |
| What the certificate names | The step's hash, besides the model's | With the model's hash alone, a bank could not verify chunks as they arrive, nor tell which source lied |
| Catching up | Up to 7 missed steps, with one hash check at the end | |

A coordinator builds its own model by applying the encoded step, with the function that banks use. The history checker has a separate implementation.

## Time

Blocks are encoded in parallel, in tasks of 32,768 coordinates whose results do not depend on the thread count. Rounding adds `1.5 * 2^23`, because `round_ties_even` is a
library call on baseline x86-64. At 2,000,000 coordinates with FedAvg, on a Zen 3 machine, the step takes 13 ms on one thread and 9 ms on four; 32 threads gain nothing more. What remains is sequential:
4 ms to copy the model and apply the step, and the allocation of 9 MB. It runs beside the audit of the sum.
