# Narrower rows, and the cost of masks

## Problem

The row width of `lookup-argument.md` was chosen for batches of 32. At real arrival rates a verifier gets one to four proofs, and a lone proof at
2,000,000 coordinates took 31 ms, of which 28 were the multiplication over the 16,384 column generators. After that, the largest cost of the
service in this crate was the masks: with four coordinators, 6 claims and 12 additions to a mask sum per update.

**Method.** AMD EPYC (Zen 5), at load averages from 100 to 190 on 32 cores. Times are the thread's CPU time in ms, and the best of 10 to 600
repetitions in two or three alternating passes. Differences under 10% are noise. One binary ran the curve library's addition 2.5 times as
slowly in every run, and a copy of the same file did not. The machine code was identical, so the cause is probably the physical placement of its pages.

## The width

A verdict costs about 1.7 us per column, which a batch shares, and 5.5 us per row. Each coordinator also spends 3.4 us per row on its sum of the commitments.

| 2,000,000 coordinates, without the projection | Verify one | Batch of 4 | Batch of 32 | Sum of commitments | Prove | Proof | Commitment |
|---|--:|--:|--:|--:|--:|--:|--:|
| 16,384 columns | 30.6 | 8.9 | 2.9 | 0.42 | 665 | 549 kB | 4 kB |
| **8,192 columns** | 16.8 | 5.8 | 2.7 | 0.84 | 688 | 287 kB | 8 kB |
| 4,096 columns, estimated | 10 | 4.9 | 3.6 | 1.7 | | 156 kB | 16 kB |

For two verdicts and four coordinators, 8,192 columns beat 16,384 up to batches of about 16. 4,096 would win for batches of one and two, lose from four on,
and double again what the log replicates. The new rule caps the width at eight times the square root of the leaf count, which changes nothing below about
a million coordinates. No equation changed. Announcements without an operator chain keep the old rule, so the proofs of release 0.1 still verify: an audit
bundle that its binary made at 2,000,000 coordinates passed.

More rows make the Gram matrix of the row rounds larger, to 977 rows at 64,000,000 coordinates. It now takes four rows per pass over the others. That was not timed alone.

## The masks

| Change | Mask claim | Addition to a mask sum |
|---|--:|--:|
| Before | 1.8 | 1.23 |
| Counter blocks written by one vectorized loop, and encrypted in place | 1.4 | 0.76 |
| The buffer aligned to a cache line | 1.25 | 0.70 |
| Four banks in one pass over the sum | | 0.69 |

The `ctr` crate built its counters one at a time, in functions that were not inlined into the VAES code, and that took as long as the cipher. The stream is
the same, and a test compares it with the crate's. Adding several banks in one pass gained nothing here, where one sum stays in the third-level cache. It
stays because it also splits a large sum among threads.

## The floor

| Batch of 32, 2,000,000 coordinates | ms | Inside a library |
|---|--:|---|
| BLAKE3 of the 7 MB masked update | 1.0 | yes |
| Unpacking it, and 12 million products for the projection | 1.0 | in part |
| Decompressing 258 points | 1.0 | yes |
| Multiplying them, and 8,192 generators for 32 proofs | 0.9 | yes |
| Field arithmetic and parsing | 0.8 | |

The rows are derived from profiles and unit costs. The first two have no counterpart in Plonky3, which reads no masked update. Three fifths of the total is
library time that no layout reduces by more than a tenth.

The prover at 4,096 spends 33% in four multiplications of `curve25519-dalek`, 25% in the additions of `crrl` and 15% in the tree. No other function has
more than 2%. Twice the speed of the fastest peer needs about 30% less time, which only faster curve arithmetic could give.

## Tried or estimated, and dropped

- **Splitting the multiplication** into runs of 4,096 or 2,048 points, to stay in the second-level cache: 17.0 and 17.4 against 16.8.
- **Own curve arithmetic, eight points at a time**, with stored multiples of the generators. By operation counts it would be three to five times as fast
  for both parties. Neither library builds a point from coordinates, so it would be a complete ristretto255 that is not from a library. Not built.
- **Stored multiples with the libraries' additions.** Windows of 14 bits need 330,000 additions for 16,384 generators instead of 540,000, but the addition that `crrl` exposes is 1.7 times as
  slow as the one inside the multiplication of `curve25519-dalek`. A tie by estimate.
- **Help from the prover.** It could send the products of 16 slices of the opening, and the verifier would check one random combination with 148-bit scalars:
  1.7 times as fast by estimate, for a new step in the protocol. Shorter weights would gain more, and cost soundness. Not built.

## Deleted

Earlier entries could not separate three gains from the noise: the branch-free field addition, the delayed reductions in the column rounds, and one
rayon job per item. Without all three, the prover at 4,096 takes 5.83 against 5.86, a lone verification 1.02 against 0.99 and a batch 0.38 against 0.39.
`MaskedSum::subtract` and `extract_range` had no caller.
