# Quantization

## Problem

A bank proves two exact integer bounds, `abs(x[i]) <= B` and `sum(x[i]^2) <= N`. Stochastic rounding is unbiased but
increases the norm, so an honest update that is clipped exactly to the L2 bound often cannot be proven. Deterministic
repairs are biased, and bias does not average out over banks, whereas rounding noise does.

## Headroom for rounding

NumPy simulation, `d` = 4,096, one Gaussian update exactly at the L2 bound, 2,000 roundings per row. "Sparse" has 256
nonzero coordinates. Columns 3 to 5 give the fraction of the update that is retained in expectation.

| Plan and update | No headroom: roundings above `N` | Truncate toward zero | Worst case, `sqrt(N) - sqrt(d)` | Mean + 5 deviations (chosen) |
|---|---|---|---|---|
| 16-bit default, dense | 52% | 0.9996 | 0.9990 | 0.9999 |
| 8-bit default, dense | 99.9% | 0.90 | 0.75 | 0.974 |
| 8-bit default, sparse | 59% | 0.976 | 0.75 | 0.983 |
| `B` = 1, `N` = 256, dense | 100% | 0.004 | 0 | 0.23 |
| `B` = 1, `N` = 256, sparse | 0% | 0.49 | 0 | 1.0 |

- Resampling until the bound holds is impractical at 8 bits (first column), and conditions the distribution.
- Truncation loses small coordinates entirely, so it changes the direction too.
- The worst-case margin ignores the data, and leaves nothing when `N < d`.
- Chosen: compute the exact mean and variance of the rounded squared norm for this update, and reduce the factor until
  the mean plus five standard deviations fits, or the maximum does. No rounding of 12,000 exceeded `N`. Integers have no
  variance, so an update that is on the grid and exactly at both bounds passes unchanged.

The factor is reduced by the ratio `N / predicted` rather than its square root. That overshoots by a factor of two in
the margin when coordinates are many steps long, but converges in the regime below one step too. A doubling extra margin
ends the loop after at most 17 reductions for any plan and any random bits; a property test uses a generator that
always rounds up.

## Default coordinate bound

The default is `k` times the RMS coordinate of an update at the L2 bound. A large `k` spends the integer range on
values that do not occur; a small one clips. Updates came from a NumPy MLP with two hidden layers, 50 steps of batch 32
from initialization (SGD at 0.05, Adam at 0.001), on "Default of Credit Card Clients" (I-Cheng Yeh, UCI Machine Learning
Repository, DOI 10.24432/C55S3H), one run each. Cells are clipping error / rounding noise of one bank, relative to the
update's norm.

| Parameters, optimizer | Norm | 8 bits, `k` = 4 | 8 bits, `k` = 16 | 8 bits, `k` = 32 | 8 bits, bound = `l2_bound` | 16 bits, `k` = 32 |
|---|---|---|---|---|---|---|
| 4,057, SGD | 0.57 | 0.60 / 0.02 | 0.24 / 0.09 | 0 / 0.17 | 0 / 0.31 | 0 / 0.0007 |
| 4,057, Adam | 1.48 | 0 / 0.01 | 0 / 0.05 | 0 / 0.10 | 0 / 0.20 | 0 / 0.0004 |
| 1,996,401, SGD | 0.46 | 0.27 / 0.15 | 0.14 / 0.54 | 0.0006 / 0.93 | 0 / 7.7 | 0.0006 / 0.005 |
| 1,996,401, Adam | 8.21 | 0.004 / 0.01 | 0 / 0.05 | 0 / 0.10 | 0 / 2.9 | 0 / 0.0004 |

The first version used `k` = 16 at 8 bits, on the guess that updates are close to Gaussian. That was wrong for SGD:
its largest coordinate was 43 and 388 times the RMS, and clipping changed the update by 14 to 24%. `k` = 32 doubles the
noise, which the mean over 100 banks divides by 10, and removes that bias. It also gives 8 and 16 bits the same bounds
in model units. The 2,000,000-parameter SGD update uses a twelfth of the default L2 bound, so at 8 bits its operator
should lower `l2_bound` and keep `coordinate_bound`.

The default L2 bound grows with `sqrt(d)` above 65,536 parameters because Adam's norm does: a constant 1 would scale the
last row by 0.12, and the default scales it by 0.67.

## Half-precision models

Storing `F32` master weights is not sufficient. A bank that loads them into `BF16` and submits the result unchanged
would send `bf16(w) - w`, which moves the master weights back to the `BF16` grid in every round. The update is
therefore taken against the model rounded to the submitted dtype.

## Speed

`d` = 2,000,000, one thread, medians of 21 calls in milliseconds, three alternating runs on a loaded machine.

| Version | Within the bounds | Above the L2 bound |
|---|---|---|
| 32 random bits per coordinate | 9.4, 12.6, 10.4 | 12.2, 16.8, 13.6 |
| 16 bits per coordinate, and 16 low bits shared by 1,024 coordinates | 6.8, 10.0, 7.4 | 9.6, 13.9, 10.3 |
| Also skip the prediction when the worst case fits | 6.2, 6.4, 5.9 | 14.0, 15.0, 14.3 |

- ChaCha output was 4.5 ms of the first version and is 2 ms now, which is the floor for this design. Sharing the low
  bits keeps each coordinate's offset uniform over 32 bits. Plain 16-bit offsets would lose values below `2^-17` steps.
- The last change does not alter the work above the L2 bound, and the load decides that column: three later runs of the
  same binary gave 10.0, 14.6 and 11.1. That case takes two prediction passes. It is not optimized further, because
  proving the same update takes far longer.
- FedAvgM measures slower than FedAdam (11 to 14 ms against 6 to 7). The cause is glibc returning the two 8 MB buffers
  to the kernel between calls: with `MALLOC_TRIM_THRESHOLD_` and `MALLOC_MMAP_THRESHOLD_` raised, it takes 4.8 ms.
