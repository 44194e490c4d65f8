# Model review of segments, weights and the faster prover

**This is a review by a language model that did not write the changes. It is not an outside audit.**

Reviewed: `crates/proofgate-proof` and `docs/protocol.md` at 81f0d51, for the changes since [the review of the lookup argument](lookup-review.md) at ee91089. The crate is unchanged up to 4785eac.

Result: no update outside its bounds passed, no honest update was refused, and no malformed submission caused a panic. The findings concern tests only.

## Derived from the code

The reviewer read the verifier, the protocol, the layout, the arithmetic, the sums and the prover in full. In `keys.rs` and `encapsulation.rs`, only imports changed.

| Area | Conclusion |
|---|---|
| Segments | Each transcript starts with the count, its index, the parameters of every segment and the whole commitment. Every segment's equations and claim must hold, and a claim or projection with a missing part is refused |
| Shared generators | Each equation of each segment has fresh weights. A narrow segment's opening has no coefficient for the further generators, so its rows cannot use them |
| Layout version | The transcript has the row width, which is all that the version selects. An assertion keeps every pad within the generators |
| Streamed projection | `Projector` does not hash. `Digester` compares the masked update with the header, and `check_committed_header` compares the header with the commitment. The link needs both: otherwise a bank could choose `y` after `link_seed` |
| Link sums | The overflow sum is skipped only if `q^2` times the length fits 64 bits. Residues are checked to be below `q` first |
| Weights | Residues, blinders and points get the same signed factor, and the multiplication of residues is exact for `q < 2^31`. `compute_max_total_weight` covers the banks that a round can promote. `audit` does not check the total weight; the client's audit does |
| Malformed input | Every length is checked against the round before a field is read. Block ranges and shard indices panic when out of range; `sum_range` and `encrypt_release` check them first |
| The prover's integers | A product of two digits fits 32 bits, a multiplicity 29, and a row's link sum 63 |

Not checked: zero knowledge beyond the separation of seeds, timing, the dependencies, CPUs without AVX-512, the bounds of `packed.rs` beyond the earlier review, and how the service uses verdicts.
No segment had over 4.2 million coordinates, except in the crate's own test of 2^23. No fuzzer and no mutation testing of this crate was run.

## Experiments

The crate's 107 tests pass; the ignored one was not run. The random rounds have 1 to 3 segments, either layout version, 1 to 7 threads, and sizes and bounds that favor powers of two and their neighbors.

| Experiment | Cases | Result |
|---|--:|---|
| An honest update, exactly at its norm bounds, with up to 2^22 coordinates per segment. It is projected in random chunks, weighted to the modulus's planned total through a correction, summed in ranges and unmasked in shards | 353 | Accepted, with the exact sum, and audited |
| One coordinate at `B + 1` in the commitment, the masked update, the link and the norm, with up to 2^21 coordinates per segment. Its digit is counted past its table, or as the last entry | 463 | `BoundsEquation` |
| A squared norm of `N + 1` in one segment | 319 | `BoundsEquation` |
| A submission of three segments with a flipped bit, a run of zeros or ones, or a wrong length | 16,692 | Refused, without a panic |
| The layout of every dimension up to 300,000, with six bounds each | 1,800,000 | The pads fit |

## Findings

1. **No test derives generators in threads under the fallback verifier's system call filter.** Threads start above 2,048 columns, and the 100,000 parameters of `fallback_verifier.rs` give exactly 2,048.
   That test now has 300,000 parameters, and passes.
2. **The crate's random rounds have one segment, the new layout and under 2^15 coordinates.** Wider rows are tested at a few fixed sizes. The experiments above found no fault there.
