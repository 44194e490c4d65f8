# A lookup argument instead of bit planes

## Problem

With sixteen bit planes per coordinate, the number of points in a proof times the length of its opening was `16 d`. A verifier pays about
5.3 us per point, so a batch was fast only with wide rows, and wide rows made the upload large and a single verification slow
(`proof-speed.md`). No layout met the needs of the service at 4,096 coordinates, and a batch at 2,000,000 was three times slower than Plonky3.

**Method.** AMD EPYC (Zen 5), shared with other work. The same binary varied by up to 1.8 times from one minute to the next, and by as much on
machines that ran nothing else. All variants ran at the same time on rotating cores. A pass reports its fastest repetition, and cells are the best /
median / worst pass, in ms. **Differences under 10% are noise.** Batches hold 32 proofs and include the projection; at 2,000,000 they repeat two
proofs. Where the noise hid a change, the figure is a share of a `perf` profile.

## First guess: another curve

Decompression is two thirds of the cost of a point. Pallas points can be sent uncompressed, and its libraries have batch-affine multiscalar
multiplication. One run under load, in us per point:

| Library | Decode | Multiply, 400 points | Multiply, 9,000 | One addition |
|---|--:|--:|--:|--:|
| `curve25519-dalek` 5.1.1, IFMA / AVX2 | 4.1 | 2.1 / 5.0 | 1.9 / 3.5 | |
| the same, precomputed, at 128 and 400 points | | 1.6 and 2.2 / 3.0 and 3.5 | | |
| `crrl` 0.9 | | | | 0.10 |
| `pasta_curves` 0.6.4, portable / assembly | 0.2 | 10.1 / 9.0 | 8.2 / 6.1 | 0.38 / 0.29 |
| `zakura-pasta-curves` 2.2.0, portable / assembly | 0.16 | 8.7 / 8.1 | 4.5 / 3.8 | 0.24 / 0.22 |
| the same, prepared bases (10 MB) | | 3.8 / 4.2 | | |

The best case saves a quarter per point in a batch, and doubles the prover's additions and the single verification. Neither library detects its
assembly at run time, and later versions of `zakura-pasta-curves` need Rust 1.97. The curve stayed. `halo2curves` and arkworks were not measured.

## Options for committing to fewer values

Only the last row was built. The others are estimates from operation counts.

| Argument | Committed values per coordinate | Why not |
|---|--:|---|
| Base-4 digits | 8 | gains a factor of 2, for a sumcheck of degree 5 |
| Three squares | 4 | four times the point additions, and it still needs an approximate range proof |
| Lookup with committed inverses, two or three digits | 3 or 4 | one multiscalar multiplication over the table per row; about 1.3 ms more than the next row at 4,096 |
| **Lookup on a tree of sumchecks** | **2 at 4,096; 1 at 2,000,000** | |

The tree has 91 rounds at 4,096, and zero knowledge needs a pad for each value. In the auxiliary vector a pad costs 32 more bytes and a generator in
two multiplications. The round pads enter only linearly, so they are one more committed row, which the existing opening covers. The auxiliary vector
now shares the column generators, and has `bits(N)` slack bits instead of 63. The fold was deleted. The bit-plane argument is at c09b729.

## Result

| | Bit planes | Lookup | Bit planes, AVX2 only | Lookup, AVX2 only |
|---|--:|--:|--:|--:|
| 4,096: prove | 5.9 / 7.5 / 8.0 | 5.8 / 8.1 / 9.8 | 8.9 / 11.5 / 14.6 | 8.8 / 10.9 / 12.5 |
| verify one | 3.1 / 3.6 / 4.0 | 0.95 / 1.15 / 1.70 | 5.9 / 7.2 / 9.4 | 2.2 / 2.4 / 3.0 |
| verify in a batch | 0.59 / 0.62 / 0.82 | 0.36 / 0.38 / 0.53 | 0.82 / 0.92 / 1.27 | 0.48 / 0.62 / 0.73 |
| upload, bytes | 55,434 | 37,118 | | |
| 2,000,000: prove | 601 / 725 / 1062 | 697 / 706 / 1019 | 770 / 772 / 784 | 877 / 885 / 907 |
| verify one | 69 / 77 / 121 | 28 / 29 / 34 | 144 / 155 / 163 | 60 / 64 / 66 |
| verify in a batch | 10.5 / 10.6 / 16.7 | 3.9 / 4.1 / 5.1 | 14.6 / 15.1 / 15.8 | 5.6 / 5.8 / 6.0 |
| proof, bytes | 663,465 | 548,637 | | |

"AVX2 only" is the same machine with the AVX-512 code of the curve library and of this crate compiled out. The lookup prover at 4,096 in this
table and the next still had the precomputed multiples that were dropped later.

**The price.** The prover is about 15% slower at 2,000,000, where its peak memory grows from 89 to 135 MB (148 MB on 8 threads). At 4,096 it is between
level and 14% slower, depending on the run. Narrower rows mean more of them: the commitment grows from 257 to 641
bytes and from 1,761 to 4,065, and `CommitmentSum::add` from 18 to 50 us and from 0.22 to 0.37 ms. Wrong guess: the prover was estimated at 4.4 ms against
4.9 for bit planes, and its first version took 6.9 against 5.4.

## Row width

Best passes.

| Size | Columns | Prove | Verify one | Batch of 3 | Batch of 32 | `CommitmentSum::add` | Upload |
|---|--:|--:|--:|--:|--:|--:|--:|
| 4,096 | **256** | 5.8 | 0.95 | 0.53 | 0.36 | 0.050 | 37 kB |
| | 512 | 5.7 | 1.30 | 0.59 | 0.28 | 0.025 | 45 kB |
| | 1,024 | 8.2 | 2.18 | 0.87 | 0.26 | 0.013 | not measured |
| 2,000,000 | 8,192 | 702 | 16 | | 4.0 | 0.77 | 7.30 MB |
| | **16,384** | 697 | 28 | | 3.9 | 0.37 | 7.55 MB |

256 columns win on latency and on bytes. 512 would save a service with full batches about 0.24 ms of CPU per update (two verifications, three sums), for a
fifth more bytes. At 2,000,000 the wider rows halve the commitment, which is replicated.

## Each change

| Change | Commit | Its own effect |
|---|---|---|
| HPKE on the X25519 of `aws-lc-rs`, with the public key cached | b2c2694 | `MaskSum::add` 64 to 26 us and a mask claim 78 to 38 us at 4,096, measured together with the next two rows; the same bytes |
| Lookup argument, scalar prover | 2a787af | all of the verifier's gain but the rows below; prover 5.4 to 6.9 at 4,096 |
| Link error `2^-128` instead of `2^-149` | 2a787af | 5 tests instead of 6; not timed alone. Reverted after the review, since speed work must not lower the security level |
| Eight rows at once, in 29-bit limbs that the compiler vectorizes | 295f60c | the tree's time relative to the point additions at 2,000,000: 0.79 to 0.49; 6.9 to 6.7 at 4,096 |
| Subset sums of the generators for narrow rows | 3300eed | 6.7 / 9.0 to 6.1 / 8.1 (best / median) |
| Hashing just ahead of the projection | d077f25 | unpacking fell from about 8% to 2.5% of a batch at 2,000,000; not separable in the total |
| `crrl` in `CommitmentSum` | 67909ec | 70 to 50 us |

The vectorized tree took three attempts. The first stored every layer and gained nothing: 15% of the prover waited for memory in the first subtraction
of each round. Recomputing the two lowest layers and binding each pair just before it is summed gave 0.61. Output parameters instead of returned
288-byte values gave 0.49.

## What remains

Shares are rounded sums of the functions in a profile.

| Prover, 2,000,000 | Share | Prover, 4,096 | Share | Batch, 2,000,000 | Share | Batch, 4,096 | Share |
|---|--:|---|--:|---|--:|---|--:|
| 3.4 M point additions | 58% | 660 multiplied points | 27% | hash and projection of 7 MB | 40% | decompress 38 points | 43% |
| the tree | 26% | 11,000 additions | 30% | multiplication | 21% | multiplication | 21% |
| the rest | 16% | the tree | 14% | decompression | 15% | transcript | 7% |
| | | the rest, with page faults | 29% | field work and parsing | 24% | field work and parsing | 29% |

One addition in `crrl` is 1,790 instructions in the portable build and 1,400 with BMI2 and ADX. The IFMA addition of `curve25519-dalek` is reachable
only through its multiscalar multiplication, whose recoding of each scalar costs about as much as the additions that it would save.

## Tried and dropped

- **Precomputed multiples in the prover** (d077f25, dropped in 9f51cbb) first looked like a gain, from 6.1 / 8.1 to 5.0 / 7.5. The fastest repetition hid the
  cache misses of the 2.6 MB table. In the median repetition of 24 passes on two other machines, they took 11.0 and 10.3 against 9.7 and 8.7 without
  them, 10.3 and 9.4 without the subset sums either, and 8.7 and 7.6 for bit planes.
- **Precomputed multiples in the verifier** (3300eed): 0.98 / 1.42 against 0.98 / 1.15 for one proof.
- **Tables over 10 columns instead of 8**, and reading them one table at a time: no difference.
- **Storing each generator's negation** for the buckets: the time moved from the negation into cache misses.
- **The 51-bit field backend of `crrl`**: 5.1 / 8.9 against 5.0 / 7.5.
- **Projecting row by row** slowed a mask claim at 2,000,000 from 1.0 to 1.3. Bands of eight rows keep the column factors in the cache.
- **BMI2 and ADX for the scalar tree** removed 12% of its instructions. The vectorized tree replaced it.
