# Cost of the fixes since 0.3

Two fixes are on every round's path: [a receipt waits for a fold](bugs/receipt-before-fold.md), and [a silent bank gets its whole body window](bugs/silent-bank-refused-after-one-second.md).
`b1988ac` and `ef48775` ran alternately, three times each, on 32 otherwise idle virtual AMD EPYC cores, by the method of [performance.md](../docs/performance.md#method). No run had a violation.
The comparison has all fixes together; the attribution below is from the design, not from separate runs.

| Workload | Commit | Receipt p50, ms | Receipt p99, ms | Turnaround, ms | Service CPU, s | Largest process, MB | Written, MB |
|---|---|--:|--:|--:|--:|--:|--:|
| `standard_burst` | `b1988ac` | 25, 27, 31 | 40, 42, 57 | 102, 99, 143 | 96, 103, 112 | 155, 155, 154 | 539, 539, 541 |
| | `ef48775` | 142, 143, 142 | 249, 250, 251 | 104, 109, 102 | 105, 107, 103 | 183, 181, 183 | 487, 488, 489 |
| `large_burst` | `b1988ac` | 319, 403, 347 | 735, 1,065, 809 | 840, 1,329, 1,235 | 48, 50, 49 | 342, 351, 314 | 4,081, 4,061, 4,062 |
| | `ef48775` | 696, 785, 692 | 1,208, 1,277, 959 | 709, 721, 692 | 55, 58, 53 | 337, 354, 340 | 4,304, 4,303, 4,323 |
| `abandoned_uploads` | `b1988ac` | 128, 119, 121 | 290, 304, 285 | 1,324, 1,291, 1,297 | 28, 25, 27 | 202, 205, 201 | 1,251, 1,252, 1,251 |
| | `ef48775` | 299, 289, 291 | 500, 540, 507 | 16,743, 16,718, 16,726 | 38, 37, 36 | 253, 253, 259 | 2,100, 2,083, 2,083 |

- The median receipt comes 0.1 s later with 4,096 parameters, and 0.2 to 0.4 s later with 2,000,000: the wait for the next fold.
- Folds are more frequent, so a round with few banks and a large model writes two thirds more.
- A dead upload adds 15.4 s to the turnaround.
- The round on 20 machines was not measured again.

## Acceptance with the fold, and resumed uploads

A second comparison by the same method covers [the acceptance that is logged with its fold](bugs/receipt-before-fold.md) and the uploads that resume byte for byte. No run had a violation.

| Workload | Commit | Receipt p50, ms | Receipt p99, ms | Turnaround, ms | Service CPU, s | Largest process, MB | Written, MB |
|---|---|--:|--:|--:|--:|--:|--:|
| `standard_burst` | `b1988ac` | 25, 30, 28 | 42, 48, 44 | 92, 128, 99 | 98, 115, 107 | 155, 151, 154 | 538, 539, 540 |
| | `766842b` | 149, 156, 148 | 255, 409, 259 | 143, 166, 113 | 113, 119, 110 | 182, 183, 185 | 478, 477, 480 |
| `large_burst` | `b1988ac` | 322, 351, 324 | 690, 756, 600 | 828, 782, 728 | 43, 44, 45 | 314, 339, 323 | 4,082, 4,079, 4,081 |
| | `5ed5ff0` | 691, 685, 623 | 936, 1,243, 1,138 | 734, 862, 593 | 55, 57, 50 | 344, 337, 325 | 4,322, 4,322, 4,322 |
| `abandoned_uploads` | `b1988ac` | 113, 123, 117 | 291, 293, 306 | 1,279, 1,330, 1,287 | 23, 25, 25 | 199, 202, 198 | 1,252, 1,251, 1,251 |
| | `5ed5ff0` | 303, 302, 296 | 495, 617, 538 | 16,742, 16,715, 16,771 | 37, 39, 37 | 266, 271, 261 | 2,100, 2,083, 2,101 |

The receipts are within 10% of those of `ef48775`, by the median run. The median turnaround of `standard_burst` is 44 ms above that of `b1988ac`, with ranges that overlap. In its second run of `766842b`, the virtual cores waited 77 s for
their host, against at most 10 s in all others.

## Transfers on thin links, and the check of the log's file

The same method covers the [changed transfers](bugs/open-thin-links-stall-a-round.md), and the `fstat` after each sync of the log. No run had a violation.

| Workload | Commit | Receipt p50, ms | Receipt p99, ms | Turnaround, ms | Service CPU, s | Largest process, MB | Written, MB |
|---|---|--:|--:|--:|--:|--:|--:|
| `standard_burst` | `4785eac` | 149, 147, 151 | 255, 256, 256 | 117, 96, 107 | 106, 102, 105 | 179, 181, 175 | 479, 481, 479 |
| | `783af62` | 148, 150, 145 | 255, 255, 253 | 116, 101, 101 | 107, 105, 100 | 181, 182, 180 | 482, 479, 481 |
| `large_burst` | `4785eac` | 686, 680, 628 | 1,089, 1,298, 1,145 | 791, 711, 571 | 54, 53, 49 | 348, 336, 333 | 4,303, 4,303, 4,322 |
| | `783af62` | 626, 690, 636 | 889, 1,154, 917 | 581, 660, 594 | 54, 53, 52 | 331, 334, 338 | 4,323, 4,303, 4,322 |

The latencies and the CPU times show no cost beyond the spread of the runs.
