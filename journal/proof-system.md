# Choice of proof system

## Problem

A bank must prove `abs(x_i) <= B` and `sum x_i^2 <= N` for up to 2,000,000 integers that no server sees. Three further
requirements narrow the field:

1. The proven vector must be the one that enters the sum, so the proof needs a link to a masked vector.
2. Commitments should add, so that any bank can audit the published sum.
3. Thousands of proofs arrive in the last seconds of a round, so verification matters more than proving.

## Options

The figures come from a survey made before this crate, with each system in its best configuration found: 16-bit
coordinates, one core of a shared AMD EPYC (Zen 5), `target-cpu=native`, lowest median of up to four passes. Passes
differed by up to 1.85x. `~` is extrapolated from 65,536 coordinates. **None of the other systems includes the link.**
Current side-by-side figures come from `benches/peers`.

| System | Prove, 4,096 | Verify, 4,096 | Prove, 2M | Verify, 2M | Proof, 2M | Memory, 2M |
|---|--:|--:|--:|--:|--:|--:|
| Groth16, bit circuit | 1.41 s | 1.4 ms | ~13 min | ~1 ms | 128 B | ~45 GiB |
| halo2 (IPA), lookups | 291 ms | 4.3 ms; 0.81 batched | 53.5 s | 416 ms; 52 batched | 6.8 kB | 2.3 GiB |
| Vega (Spartan), LogUp | 142 ms | 28 ms | 25.2 s | 1.38 s | 208 kB | 5.7 GiB |
| Bulletproofs, range only | 3.76 s | 257 ms | ~35 min | ~160 s | 64 MB with commitments | ~46 GiB |
| Tari Bulletproofs+, range only | 2.80 s | 60 ms | ~24 min | ~34 s | 72 MB with commitments | streamed |
| Plonky3, hiding FRI, blowup 4 | 13 ms | 2.3 ms | 6.09 s | 6.4 ms | 676 kB | 2.1 GiB |
| Plonky3, hiding FRI, blowup 2 | 8.0 ms | 3.3 ms | 3.61 s | 12 ms | 1.27 MB | 1.1 GiB |
| Prio3, bounded L2 norm | 74 ms | 50 ms, both servers | 43.5 s | 30 s, both servers | 513 MB upload | 3.8 GiB |
| Prototype of this protocol, with link | 6.8 ms | 2.1 ms; 0.87 batched | 1.0 s | 37 ms; 18 batched | 591 kB | 149 MiB |

- **SNARK circuits** have the smallest proofs. They spend full-size field and curve operations on each bit or lookup, so
  the prover is 25 to 800 times slower at full size. Groth16 also needs a trusted setup for each dimension and bound, and
  has no commitment to link to.
- **Range-proof schemes** take one commitment per coordinate, have no norm bound, and verify in time linear in the bits.
- **STARKs** come closest, and verify faster at full size. Their Merkle commitments do not add, so there is no audit of
  the sum. The masked vector and the mask generator would have to enter the trace. The 128-bit level of these settings is
  conjectured.
- **Secret-shared proofs** link the proof to the aggregated shares for free. They share each bit as a field element, which
  makes the upload 64 times the masked vector. Only the aggregators can verify, and soundness needs all of them honest.

## Decision

A special-purpose argument from standard parts (`docs/protocol.md`). It commits to bits, and a commitment to 8 bits costs
one table lookup and one point addition. The sumcheck runs mostly on small integers. A verifier decompresses about
`sqrt(d)` points, and a batch shares the generators. Row commitments add, which gives the audit.

The costs: the proof is hundreds of kilobytes at full size (below a tenth of the masked update), validity needs a reply
from every coordinator subset, security is not post-quantum, and the composition is ours and has had no outside audit.

## Implementation decisions

- **Stages, no hooks.** The prover is ten stages, and each absorbs the previous message only when it starts. A dishonest
  prover is the real prover plus a closure between stages, so the production path has no test switches.
- **Two witnesses.** The tests implement the witness literally over field elements. It can hold digits that are not bits,
  and on honest input it gives the same bytes as the optimized witness.
- **Seekable masks.** Skipping a rejected word would shift the rest of the stream and forbid parallel generation. Each
  rejected word is replaced from a stream derived for its index.
- **Link pads** are `residue + q * t` with 208 uniform bits in `t`. That is simpler than sampling a residue class in a
  fixed interval, and the statistical distance is `2^-137` per test for every modulus.
- **Rows of at least 256 columns** align with the bit-packing blocks. A one-coordinate proof is 13 kB as a result.

## Mutation check

Each of 37 mutants deleted or weakened one check: every error return of the parser, the verifier and the audit, each group
equation, the batch and audit weights, each part of a mask claim, and inputs of the transcript and of the seeds. With the
frozen vectors excluded, every mutant failed a test. `proof-review-protocol.md` lists the mutants that an earlier version of
the tests missed.
