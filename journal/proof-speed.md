# Speed of the prover and the verifier

This entry is about the bit-plane argument, which `lookup-argument.md` replaced. The bucket method and the curve backends remain.

## Problem

The goals, for 16-bit updates on one core, came from the fastest other system on each line (`proof-system.md`). The first
version (1eaf50e) missed all four time goals in the portable build.

| | Goal | First version | Now, portable | Now, `target-cpu=native` | Met by the best run |
|---|--:|--:|--:|--:|---|
| Prove, 4,096 | 6 ms | 8.1 / 9.8 / 14.7 | 4.9 / 5.8 / 7.0 | 4.9 / 6.2 / 8.5 | yes |
| Verify in a batch, 4,096 | 0.49 ms | 1.08 / 1.21 / 1.84 | 0.49 / 0.55 / 0.66 | 0.47 / 0.61 / 0.77 | at the limit |
| Prove, 2M | 650 ms | 1069 / 1220 / 1787 | 557 / 735 / 1043 | 564 / 685 / 989 | yes |
| Prove, 2M, 8 threads | 200 ms | not measured | 138 / 181 / 285 | 135 / 186 / 256 | yes |
| Prover memory, 2M | 150 MB | 140 | 85 | 84 | yes |
| Verify in a batch, 2M | 6.4 ms | 19.4 / 24.4 / 26.3 | 8.7 / 10.7 / 14.9 | 8.6 / 11.1 / 12.8 | **no** |
| Proof / masked update, 2M | 10% | 7.6% | 9.5% | 9.5% | yes |

**Method.** AMD EPYC (Zen 5), 32 virtual CPUs shared with other work at load averages from 60 to 1,000. All builds ran in
turn, 9 to 19 passes. A pass reports its fastest repetition: 100 proofs at 4,096 and 4 at 2M; 26 and 2 batches. Cells are
the best / median / worst pass; other tables give the best pass. Batches hold 64 proofs, repeat two distinct ones and
include the projection. **Differences under 10% are noise.** There was no run on an idle machine. At the peak of the load,
the medians of `proofgate bench proof` were up to 2.1 times the best pass.

On a CPU without AVX-512 IFMA, simulated by building without that backend, the four times are 7.6 ms, 0.65 ms, 823 ms and
11.9 ms, so all four goals are missed there. A later tuning of Plonky3 made it faster than the goals assume
(`peer-benchmarks.md`).

## Each change

Rows are cumulative, so the difference to the row above is the gain of that change. Times are in ms.

| Change | Commit | Prove 4,096 | Batch 4,096 | Prove 2M | Batch 2M | Its own effect |
|---|---|--:|--:|--:|--:|---|
| First version | 1eaf50e | 8.1 | 1.08 | 1069 | 19.4 | |
| AVX-512 curve backend, selected at run time | b48185e | 5.4 | 0.84 | 1064 | 15.8 | single verification 3.7 to 1.9 and 71 to 37 |
| Signed buckets and `crrl` additions | f7c74d1 | 5.1 | 0.84 | 622 | 14.8 | prover 1.7x at 2M; setup 142 to 240 |
| Branch-free field addition | 2bdcff2 | 4.9 | 0.80 | 587 | 15.0 | about 5% of the prover, near the noise |
| Fitted modulus | 564a597 | 5.1 | 0.83 | 619 | 15.2 | bytes; see `masking-modulus.md` |
| Rows of `sqrt(12Kd)` columns | 80d6e69 | 5.2 | 0.50 | 608 | 13.8 | proof 26 to 41 kB and 591 to 688 kB |
| One fold of the opening at 2M | da832fb | 5.4 | 0.51 | 651 | 9.6 | single verification 41 to 61; see below |
| Tiled projection, two products per lane | 7e9aaef | 5.1 | 0.51 | 628 | 9.4 | projection 2.4 to 1.6; three mask claims 7.2 to 3.4; mask sum 1.4 to 0.6 |
| One accumulator per limb for word products | 68e8192 | 5.4 | 0.50 | 666 | 8.6 | not separable from the noise |
| First row round from the packed bits | 3e43ba5 | 5.2 | 0.51 | 602 | 8.8 | memory 149 to 85 MB |
| Delayed reductions in the column rounds | 2b84fbd | 4.9 | 0.49 | 557 | 8.7 | not separable from the noise |

**The curve backend** was assumed to need `target-cpu=native`. It does not: with one `--cfg` flag the library compiles it and
tests the CPU at run time. The portable and native builds now tie.

**Buckets.** The first version built a table of the 256 subset sums of every 8 generators and looked it up once per bit
vector (one plane of one row). That amortizes a table over about 2,000 vectors. The transpose takes 11 or 12 vectors at a
time and sorts the generators into buckets, which amortizes over 16,384 or more columns. Negating a generator halves the
buckets. The two parts of this commit were not timed apart; their counts are:

| Method, 2M | Additions | At 150 ns (`curve25519-dalek`) | At 87 ns (`crrl`) |
|---|--:|--:|--:|
| Tables, 16,384 columns | 4.55 M | 680 ms | 396 ms |
| Signed buckets, 16,384 columns | 3.30 M | 495 ms | 287 ms |
| Signed buckets, 39,424 columns | 2.96 M | 444 ms | 257 ms |

The price is a second curve library, in one module of the prover and never in the verifier, and a second derivation of the
generators. A test compares its commitments with those of the first library.

## Row width at 4,096

| Columns | Prove | Verify alone | In a batch | In a batch, 10% invalid | Proof |
|--:|--:|--:|--:|--:|--:|
| 512 | 4.7 | 1.9 | 0.80 | 1.76 | 26 kB |
| 768 | 5.3 | 2.1 | 0.66 | 1.66 | 34 kB |
| **1,024** | 4.8 | 2.3 | 0.49 | 1.56 | 41 kB |
| 1,536 | 6.0 | 2.8 | 0.41 | 1.71 | 57 kB |
| 2,048 | 6.4 | 3.5 | 0.37 | 1.93 | 73 kB |
| 1,024, folded once | 7.0 | 2.3 | 0.48 | 1.53 | 25 kB |

1,024 columns is the only layout that meets both goals at this size, and the service pays for it. The upload grows from 41 to 55
kB against 512 columns, so a cluster that is limited by its disk accepts a quarter fewer updates per second, and batches of one
verify 0.5 ms slower. The folded layout has the smallest upload (39 kB) and the same verification times, for 2.2 ms more in each
bank's prover. It is the better choice if that disk limit matters more than the prover's goal.

## Folding the opening

A verifier pays 5.3 us per point of a proof (3.8 to decompress, 1.5 to multiply), and there are `Kd / cols` points. Wider
rows lengthen the opening, which was already at the size limit. A fold halves the opening for two more multiscalar
multiplications by the prover.

| Size | Folds | Columns | Prove | Verify alone | Batch of 16 | Batch of 64 | 64, 10% invalid | Audit | Prover setup | Proof |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| 2M | 0 | 19,712 | 518 | 37 | 12.5 | 11.6 | 30 | 24 | 292 | 688 kB |
| 2M | **1** | 39,424 | 599 | 60 | 11.2 | 8.9 | 38 | 43 | 634 | 663 kB |
| 2M | 2 | 65,536 | 770 | 125 | 13.3 | 8.0 | | 69 | 1002 | 547 kB |
| 262,144 | **0** | 7,168 | 88 | 14 | 4.3 | 4.3 | | 8 | 109 | 255 kB |
| 262,144 | 1 | 14,336 | 121 | 23 | 3.5 | 3.0 | | 14 | 224 | 246 kB |

This is a real trade-off. One fold wins from batches of about 8 on, which is when verifiers are saturated and their speed
matters. It also halves the commitment that is signed, replicated and decompressed for each bank in the audit (0.40 to 0.20
ms). It loses on small batches, on failed batches and in the prover. Two folds gain 10% more at 64 and miss the prover's goal.
Below `2^23` bits a fold slows the prover by more than a third, so it is off.

## What remains

| Prover, 2M | Share | Verifier in a batch, 2M | ms, from unit costs |
|---|--:|---|--:|
| 2.96 M point additions, with their loop | 52% | decompress 821 points | 3.1 |
| Multiscalar multiplications, 78,848 points | 17% | multiply them | 1.2 |
| Row rounds | 15% | 39,424 shared generators / 64 | 0.9 |
| Everything else | 16% | hash, unpack and project 7 MB | 1.5 |
| | | field work and parsing (the remainder) | 2.0 |

The missed goal of 6.4 ms is below the sum of the first four lines, three of which are inside the curve library. Plonky3 reads
no masked update. At 4,096, three quarters of a batched verification are inside the curve library.

Bisection repays the shared generators at every split, so 10% invalid proofs cost 3.2 times as much at 4,096 and 4.3 times at
2M. A caller can contain that by verifying banks that failed before in batches of their own.

## Tried or estimated, and dropped

- **`Scalar::from_bits`** (86b9e03) skips a reduction per scalar, about 1% in the profile. The library discourages it. Reverted.
- **Precomputed Straus tables**, measured alone: 1.4 against 2.6 us per point for 120 points, a tie at 512, and twice as slow at
  1,024, where the tables leave the cache. It could save 0.2 ms on the auxiliary vector for 1 MB of tables.
- **Base-4 digits** would halve the points without a fold. The sumcheck would have degree 5. Estimated from operation counts: 200
  to 250 ms more for the prover at 2M, against 80 ms for the fold. Not built.
- **`crrl` in the verifier** decompresses in 2.8 us, but its points do not convert to the other library's, and buckets over its
  addition come to 2.1 to 2.8 us per point. A tie by estimate. Not built.
- **Uncompressed points** would avoid the square root, but neither library constructs a point from coordinates.
- **Copying the first point into an empty bucket** would save up to 8% of the additions. Their number, and so the proving time,
  would then depend on the update.
- **Locating one invalid proof from an index-weighted residual** needs about 13 instead of 22 extra multiplications for 6 invalid
  proofs in 64, but multiplies more proof points. No gain at 4,096 by estimate. Not built.
