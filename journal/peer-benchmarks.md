# Peer benchmarks

## Problem

The speed goals are ratios to other proof systems. The peers' figures came from separate runs on a shared machine,
where the same binary varies by 1.3x to 1.85x. A ratio needs both sides in one binary, alternating, and a peer that
is tuned as well as we can tune it. `benches/peers` is that binary.

All figures here: one thread of a 32-vCPU AMD EPYC (Zen 5) VM, Rust 1.95, fat LTO, `B = 32767`, times in ms.
Other builds ran on the machine. Differences under 1.5x between separate runs rank nothing.

## Reproducing the earlier figures

Native build, in the earlier configurations. Cells are prove / verify / proof size.

| System | `D` | Earlier (lowest of up to four medians) | Now (median) |
|---|--:|---|---|
| Plonky3, Keccak, blowup 2, 2^9 rows | 4,096 | 8.0 / 3.3 / 268 kB | 8.8 / 3.6 / 253 kB |
| Plonky3, Keccak, blowup 4, 2^9 rows | 4,096 | 13 / 2.3 / 156 kB | 13.1 / 2.3 / 149 kB |
| Plonky3, Keccak, blowup 2, 2^12 rows | 65,536 | 131 / 5.5 / 468 kB | 133 / 6.2 / 450 kB |
| Plonky3, Keccak, blowup 2, 2^15 rows | 2,000,000 | 3,610 / 12 / 1.27 MB | 3,835 / 12.7 / 1.25 MB |
| Plonky3, Keccak, blowup 4, 2^15 rows | 2,000,000 | 6,090 / 6.4 / 676 kB | 6,541 / 7.2 / 671 kB |
| halo2, 2^9 rows | 4,096 | 291 / 4.3 / 6.9 kB; batched 0.81 | 416 / 6.3 / 6.9 kB; batched 1.5 |
| Groth16 | 4,096 | 1,410 / 1.4 / 128 B | 1,385 / 1.7 / 128 B |
| Bulletproofs+ | 4,096 | 2,800 / 60 + 15 / 15.4 + 131 kB | 3,332 / 151 / 147 kB |
| Prio3, Field64, both aggregators | 4,096 | 19 / 15.1 / 549 kB | 30 / 22 / 549 kB (best run 19.4 / 16.5) |

- Plonky3's proofs are a few percent smaller here, with 128 bits of salt per leaf.
- halo2 is 1.45x slower here, which is within the noise, and more so in a batch. The earlier batch repeated 3 to 5
  proofs, and halo2 merges equal points into one term. In three alternating pairs at 2^10 rows, 32 distinct proofs took
  0.96, 1.25 and 0.93 each, and 2 or 3 repeated ones 0.68, 0.88 and 0.80. The benchmark uses distinct proofs. If making them takes over
  20 s it repeats some and says so, which favours halo2.
- Bulletproofs+ verifies 1.3x to 2x slower here (best run 101). Its time now includes recompressing every commitment,
  which the crate's statement constructor does; the remainder was not profiled.
- halo2 and Prio3 were not rerun at 2,000,000, where they take minutes.

## Tuning Plonky3

The variants alternated in one process. Cells are prove / verify. The row count is relative to the earlier one
(2^9 at 4,096; 2^15 at 2,000,000).

| Hash, blowup, rows | 4,096 native | 4,096 portable | 2,000,000 native | 2,000,000 portable |
|---|---|---|---|---|
| Keccak, 2, same | 8.8 / 3.6 | 23.4 / 2.8 | 3,835 / 12.7 | 10,050 / 10.6 |
| Keccak, 2, half | **6.5** / 4.3 | 19.3 / 3.1 | **3,603** / 18.7 | 7,900 / 16.7 |
| BLAKE3, 2, same | 12.5 / 2.5 | 19.1 / 2.6 | 4,259 / 7.4 | 7,362 / 8.1 |
| BLAKE3, 2, half | 8.6 / 2.9 | **14.4** / 3.1 | 3,670 / 11.3 | **6,845** / 12.8 |
| Keccak, 4, same | 13.1 / 2.3 | 35.1 / 1.8 | 6,541 / 7.2 | 14,208 / 5.3 |
| BLAKE3, 4, same | 20.6 / 1.3 | 32.4 / 1.6 | | |
| BLAKE3, 4, double | 16.6 / **1.1** | 29.6 / **1.3** | 8,172 / **2.9** | 13,805 / **3.1** |
| BLAKE3, 4, same, 2-bit digits | 10.7 / 1.3 | 18.6 / 1.4 | 4,589 / 3.1 | 7,320 / 3.3 |
| the same over KoalaBear, norm mod `p` only | | | 3,197 / 2.6 | 6,327 / 3.2 |

`plonky3-blowup2` is the bold prover and `plonky3-blowup4` the bold verifier. **Both beat the figures that the speed
goals were set against**: 6.5 instead of 12 to prove at 4,096, and about 3 instead of 6.4 to verify at 2,000,000.
No single configuration reaches both.

- BLAKE3 by itself cuts native verification by 1.4x to 1.8x. Wrong guess: that the native build is always faster. Its
  Keccak verifier is 1.1x to 1.4x slower than the portable one.
- Halving the rows by itself makes proving 1.1x to 1.5x faster and the proof 1.4x to 1.8x larger.
- 2-bit digits halve the columns but need blowup 4. That is the best balance and wins neither column, so it is not included.
- KoalaBear, a 31-bit field, gains about 10% over the best prover at 2,000,000. The probe checked the norm only modulo
  the field order; a real one needs carry columns, which would use up part of that gain. Not pursued.
- `Radix2DFTSmallBatch` instead of `Radix2DitParallel`: no consistent difference.

## The other peers

- **halo2** is competitive only in a batch, so it is tuned for that. At 4,096, two passes each: 2^9 rows 1.63 and 1.58;
  2^10 rows 1.35 and 0.98; 2^11 rows 1.39 and 1.36. Two 8-bit limbs admit `B + 1`. Limbs in `0..=302` with weights 216
  and 1 cover exactly `0..=65534` at the same cost.
- **Groth16** uses prebuilt matrices. The crate has no batch verifier. One written on its pairings would share the final
  exponentiation and would probably be the fastest batched verifier at any `D`, for a statement with no commitment.
- **Bulletproofs** is Tari's Bulletproofs+. The `bulletproofs` crate was slower in the earlier measurements (6,230 / 459).
- **Prio3** is the range-only SumVec. The type with a norm bound was about 3x slower earlier and is absent from `prio` 0.18.

## First comparison

proofgate at commit 1eaf50e, before any tuning; five alternating runs, under a load average of about 20 to 40.
Cells are median (range).

| | Build | proofgate | Best peer |
|---|---|---|---|
| Prove, 4,096 | native | 9.5 (7.6-10.9) | Plonky3 7.1 (6.1-11.1) |
| | portable | 10.7 (8.9-14.7) | Plonky3 15.3 (9.9-17.3) |
| Prove, 2,000,000 | native | 1,536 (971-1,660) | Plonky3 4,296 (4,025-5,672) |
| | portable | 1,302 (1,080-1,471) | Plonky3 7,185 (6,120-8,986) |
| Verify in a batch, 4,096 | native | 0.96 (0.82-1.22) | Plonky3 1.23 (0.95-1.60); halo2 1.34 (0.90-1.37) |
| | portable | 1.27 (1.07-1.75) | halo2 1.19 (1.11-1.33) |
| Verify in a batch, 2,000,000 | native | 18.1 (17.0-23.8) | Plonky3 3.8 (3.0-4.4) |
| | portable | 22.2 (20.9-26.9) | Plonky3 3.2 (2.9-4.2) |

proofgate's verification includes hashing and projecting a 7.75 MB masked update at 2,000,000, which no peer has.

## With the lookup argument

proofgate at commit 9f51cbb. Two 8-core Zen 5 machines made five alternating runs each, with both builds and both sizes running at once on separate cores.
Cells are the median on each machine, and the range of the ten runs.

| | Build | proofgate | Best peer |
|---|---|---|---|
| Prove, 4,096 | native | 6.7, 5.8 (4.9-8.3) | Plonky3 7.3, 7.6 (5.8-9.0) |
| | portable | 6.7, 6.0 (5.8-8.7) | Plonky3 12.0, 11.5 (10.3-16.7) |
| Prove, 2,000,000 | native | 604, 741 (573-936) | Plonky3 3,395, 4,135 (3,190-5,025) |
| | portable | 745, 986 (604-1,104) | Plonky3 6,848, 7,661 (5,226-7,986) |
| Verify in a batch, 4,096 | native | 0.42, 0.36 (0.31-0.44) | halo2 1.07, 1.13 (0.88-1.27) |
| | portable | 0.36, 0.35 (0.33-0.52) | halo2 1.17, 1.05 (0.88-1.36) |
| Verify in a batch, 2,000,000 | native | 4.2, 4.5 (4.2-5.7) | Plonky3 2.7, 2.9 (2.5-4.0) |
| | portable | 4.4, 4.6 (3.8-6.3) | Plonky3 2.8, 2.8 (2.6-4.4) |

The batches at 2,000,000 had 16 to 26 distinct proofs. proofgate does not merge equal points, so a repetition costs as much as a new proof.
