# Speed of the lookup prover

## Problem

The prover of `lookup-argument.md` (a6bef53) missed its goals against Plonky3 at 4,096 coordinates, and on one and eight threads at 2,000,000.
No byte of the proof could change. At 4,096, a profile showed 10% in loading table entries and 8% in the overhead of Straus's method. At
2,000,000, half was point additions, and 7% was the tree waiting for memory. The tree ran only 3.7 times as fast on 8 threads.

**Method.** AMD EPYC (Zen 5), shared with other work, 16-bit updates. Medians of separate passes could not resolve 10%, and neither could shares of a
profile. So each variant ran as a persistent process on the same core, and the variants took turns in random order, one proof of a fresh update each.
A **ratio** is the median, over those turns, of the new time divided by the old: 240 to 600 turns at 4,096 and 12 to 64 at 2,000,000. Ratios repeat
within about 1% at 4,096 and 3% at 2,000,000. The variants evict each other's tables from the second-level cache. "Cold" also rewrites 64 MB before each proof.

## Result

Times are the best / median / 90th percentile, in ms.

| | Before | After | Ratio |
|---|--:|--:|--:|
| 4,096 | 6.26 / 9.42 / 10.19 | 5.26 / 7.88 / 8.66 | 0.84 |
| 4,096, cold | 6.82 / 9.70 / 10.30 | 5.55 / 7.94 / 8.70 | 0.82 |
| 4,096, `target-cpu=native` | 5.92 / 8.09 / 9.11 | 5.03 / 6.76 / 7.72 | 0.84 |
| 2,000,000 | 787 / 1140 / 1266 | 637 / 913 / 1020 | 0.81 |
| 2,000,000, `target-cpu=native` | 717 / 1037 / 1090 | 586 / 818 / 854 | 0.80 |
| 2,000,000, 8 threads | 195 / 219 / 247 | 151 / 185 / 208 | 0.83 |

The ratios at 300, 16,384, 32,768 and 262,144 coordinates are 0.98, 0.92, 0.91 and 0.82.

**The price.** The tables grow by 2 MB at 4,096, where the setup takes about 4 ms longer, so a process that makes one proof loses. They grow by 6 MB at
2,000,000. The crate has its first `unsafe` block, around the prefetch instruction.

Peak memory after the first proof at 2,000,000 fell from 126 to 120 MB on one thread, and rose from 130 to 136 MB on eight. After eight proofs on eight threads
it is 158 to 163 MB (173 to 183 before), probably because each thread's allocator arena keeps what it freed.

## Each change

| Change | Its own gain, 4,096 | Its own gain, 2,000,000 |
|---|--:|--:|
| Aligned subset sums, read one table at a time and loaded ahead | 6% | |
| Tables over 10 columns instead of 8 | 4% | |
| Prefetching instead of loading ahead, and the same code for the blinders | 3% | |
| Padding multiplications of 120 to 189 terms to 190 | 3.5% | |
| Four stored multiples per generator, and copying the first point of a bucket | | 3 to 5% |
| Prefetching buckets and generators | | 5% |
| Prefetching the tree's nodes | none | 6% |
| Subtrees of 4,096 leaves | | 4%; 6% on 8 threads; 13 MB |
| One rayon job per item | | 2.5% on 8 threads, within the noise |
| The first round of the leaves from the digits | 1% | 2.4% |
| Packing the masked update in its final buffer | | that stage 6.7 to 3.5 ms on 8 threads |

**Padding.** The library uses Straus's method below 190 terms. Its recoding and its data-dependent branches cost more than Pippenger's extra additions.
With the AVX2 backend, where an addition is slower, padding loses 1.5%; the prover at 4,096 still had a ratio of 0.90 there.

**Multiples.** With `G`, `2G`, `4G` and `8G` stored, a window of four bits is one vector over four times as many points, which amortizes more buckets. The
additions per bit of a row of 16,384 columns fall from 1,675 to 1,339.

**Copying the first point.** `proof-speed.md` dropped this because the number of additions would depend on the update. It does not, if the merging of
buckets also skips empty ones: each addition then removes one point, so `n` points take `n - 1`. The sums per bit still add every bucket, empty or not.

**Subtrees.** Four rows of multiplicities filled half of the lanes of the largest block, and 17 blocks did not divide among 8 threads.

| Leaves per subtree | 8,192 | **4,096** | 2,048 | 1,024 |
|---|--:|--:|--:|--:|
| Ratio to 16,384, one thread | 0.96 | 0.96 | 0.96 | 0.99 |
| Ratio to 16,384, 8 threads | 1.01 | 0.94 | 0.97 | |

## Tried and dropped

- **Fewer additions without prefetching.** Copying the first point alone saves 8% of the additions and gained nothing (1.01). Eight multiples with 1 MB of
  buckets were slower in unpaired passes. Four with 1 MB of buckets and prefetching tied with 512 KB.
- **Loading 32 buckets ahead** with ordinary loads: 0.99, against 0.91 with prefetching.
- **Prefetching without `unsafe`**, inside a `multiversion` clone. The dispatch cost 3% at 2,000,000, and it does not compile with `target-cpu=native`.
- **Tables over 11, 12 and 13 columns.** With loading ahead, 11 and 12 gain 1 to 2% over 10 for two and four times the memory. With prefetching, 12 and 13 lose 1 to 2%.
- **Buckets over nine multiples at 4,096**, which need no large table: 1.04.
- **Precomputed Straus tables**, again: 1.10, 1.20 and 1.33 for the first 140, 190 and 256 generators, and the same when cold.
- **Subtrees of 128 and 64 leaves at 4,096**: 1.00 and 1.06.
- **Running the digit decomposition, the binding of the column rounds and the unpacking of lanes in parallel**: no stage became faster on 8 threads.

Not built, by estimate:

- **Batched compression** would save at most 2% at 4,096, but only `curve25519-dalek` has it, and the rows are `crrl` points.
- **Merging the four multiplications** does not apply: each has its own result and independent scalars.
- **Sparse high bits of the multiplicities** would save 200 additions at 4,096, and a faster field inversion 0.7%.

## What remains

| Share of a profile | 4,096 | 2,000,000 |
|---|--:|--:|
| `curve25519-dalek`: four multiscalar multiplications | 35% | 3% |
| `crrl` and its loops: the row commitments | 25% | 60% |
| The tree | 15% | 21% |
| The kernel | 5% | 3% |
| The rest | 20% | 12% |

On 8 threads at 2,000,000, the rows take 81 ms, the tree 58, the announcement 9, the witness 8.5, the column rounds 7.6 and the rest 17.

The slack bits of the auxiliary vector still pass through a variable-time multiplication, where a zero bit saves an addition.
