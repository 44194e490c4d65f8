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

## All fixes against 0.3

The same method, in two comparisons: the first four workloads, and the last two. No run had a violation.

| Workload | Commit | Receipt p50, ms | Receipt p99, ms | Turnaround, ms | Service CPU, s | Largest process, MB | Written, MB |
|---|---|--:|--:|--:|--:|--:|--:|
| `standard_burst` | `b1988ac` | 25, 27, 26 | 41, 46, 42 | 93, 96, 98 | 97, 104, 98 | 152, 154, 154 | 539, 538, 538 |
| | `d24c946` | 145, 150, 152 | 250, 256, 257 | 98, 98, 107 | 98, 104, 105 | 182, 178, 181 | 480, 480, 480 |
| `standard_spike` | `b1988ac` | 244, 222, 354 | 368, 379, 557 | 97, 90, 116 | 26, 26, 27 | 200, 202, 217 | 297, 300, 300 |
| | `d24c946` | 516, 532, 793 | 766, 722, 1,255 | 222, 117, 331 | 33, 32, 33 | 253, 250, 251 | 292, 293, 292 |
| `large_burst` | `b1988ac` | 350, 532, 326 | 695, 1,561, 750 | 841, 1,356, 661 | 46, 51, 46 | 321, 348, 318 | 4,082, 4,060, 4,081 |
| | `d24c946` | 745, 622, 675 | 1,135, 910, 1,000 | 716, 684, 754 | 53, 49, 53 | 355, 345, 344 | 4,284, 4,342, 4,322 |
| `abandoned_uploads` | `b1988ac` | 108, 115, 112 | 297, 289, 290 | 1,286, 1,304, 1,284 | 23, 24, 24 | 215, 209, 202 | 1,250, 1,251, 1,252 |
| | `d24c946` | 284, 303, 297 | 501, 492, 549 | 16,728, 16,759, 16,759 | 37, 36, 38 | 249, 259, 271 | 2,117, 2,101, 2,083 |
| `distant_sites` | `b1988ac` | 1,625, 1,627, 1,627 | 2,104, 2,034, 2,078 | 1,805, 1,481, 1,543 | 76, 70, 76 | 147, 146, 145 | 2,175, 2,172, 2,175 |
| | `68d5ea9` | 2,932, 2,922, 2,943 | 5,102, 5,073, 5,099 | 2,058, 1,965, 2,216 | 83, 74, 77 | 150, 152, 150 | 2,182, 2,180, 2,183 |
| `thin_site` | `b1988ac` | 1,933, 1,988, 1,947 | 3,940, 3,999, 3,857 | 3,240, 3,302, 3,322 | 41, 46, 42 | 1,179, 1,097, 1,099 | 2,428, 2,378, 2,378 |
| | `68d5ea9` | 2,773, 2,771, 2,824 | 4,047, 3,967, 4,110 | 4,134, 4,105, 3,312 | 46, 45, 42 | 1,082, 1,032, 1,112 | 2,778, 2,778, 2,729 |

The cost is largest with distant sites: 1.3 s at the median receipt, and 3.0 s at p99. By the design, the cause is the fold before the receipt, which takes several round trips between sites.
