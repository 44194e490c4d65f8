# The masking modulus

## Problem

At 2,000,000 coordinates the masked update is over 90% of an upload, and every byte is sent, replicated and written to disk.
A masked coordinate is uniform modulo `q`, so it does not compress. The first version used `q = 2^31 - 1`, although the sum
only needs `q > 2 * max_participants * B`: 28 bits for 3,000 banks with 16-bit updates, and 20 bits with 8-bit updates.

A smaller `q` weakens each link test, which accepts a wrong masked update with probability `2 / q`. Keeping the error below
`2^-149` takes `ceil(150 / (bits - 1))` tests, and each test is one more pass over the masked update and over every mask.

## Options

| Option | Outcome |
|---|---|
| `2^31 - 1` in 32-bit words | Not built. 8 MB, and bit packing costs only about 0.3 ms per pass. |
| `2^31 - 1`, bit-packed | The first version (1eaf50e). |
| The largest prime below `2^bits`, for the smallest sufficient `bits` | **Chosen** (564a597). |
| A power of two | Not built. No rejection sampling, but an error of `q / 2` passes a test at least half of the time, so it needs 150 tests or more. |
| The smallest sufficient prime, with fractional bits | Not built. It saves under one bit (0.45 of 28 at full size), and needs divisions to pack and frequent rejections. |
| Fewer than 16 bits | Not allowed. Only rounds with few banks and small bounds qualify, and the test count grows quickly. |

## Measurements

3,000 banks and 3 subsets, on one core. Times are in ms, the best of 9 or more alternating passes on a loaded machine (the
method is in `proof-speed.md`); differences under 10% are noise. Only the modulus differs within a pair of rows.

| Coordinates | `B` | Bits | Tests | Upload, bytes | Prove | Batched verify | Projection | Three mask claims |
|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| 2,000,000 | 32767 | 31 | 5 | 8,415,650 | 574 | 8.2 | 1.53 | 3.1 |
| 2,000,000 | 32767 | **28** | 6 | 7,665,670 | 599 | 8.9 | 1.52 | 3.4 |
| 2,000,000 | 127 | 31 | 5 | 8,227,550 | 385 | 6.4 | 1.54 | 3.0 |
| 2,000,000 | 127 | **20** | 8 | 5,477,600 | 386 | 6.5 | 1.51 | 4.2 |
| 4,096 | 32767 | 31 | 5 | 56,894 | 4.9 | 0.47 | 0.016 | 0.21 |
| 4,096 | 32767 | **28** | 6 | 55,434 | 4.8 | 0.49 | 0.015 | 0.22 |
| 4,096 | 127 | 31 | 5 | 48,190 | 3.9 | 0.38 | 0.015 | 0.20 |
| 4,096 | 127 | **20** | 8 | 42,786 | 3.9 | 0.38 | 0.013 | 0.21 |

Uploads of a full-size round shrink by 9% with 16-bit updates (25.2 to 23.0 GB) and by 33% with 8-bit updates (24.7 to 16.4
GB), before replication. The projection was expected to slow down with the test count and did not: it hashes fewer bytes. The
one clear cost is the mask claim, 0.4 ms more per subset with 8 tests.

## Consequences

- `max_participants` is now part of the statement. Every node and bank must derive it from the round announcement, and the
  transcript includes `q`.
- The spare bits used to absorb a sum of more than `max_participants` updates. Such a sum can now overflow. The audit then
  fails, so no wrong model is published.
- Up to 15 in 65,536 mask words are rejected, instead of 1 in 2^31. Replacements come from a stream per index, so generation
  stays seekable.
- The link pad has 208 uniform bits in its quotient for every `q`, so the zero-knowledge bound is unchanged.
