# Review of the proof crate against the protocol

**This is a review by a language model that did not write the crate. It is not an outside audit.**

Reviewed: `crates/proofgate-proof` and `docs/protocol.md` at commit e4ef678, and the changes up to 0d82af5 (last section).
Later commits are not covered.

Result: no break of soundness or zero knowledge was found. The findings concern tests, hardening and documentation.

## Checked by reading

| Area | Conclusion |
|---|---|
| Transcript | Holds the whole statement, the commitment and every message before the next challenge, length-prefixed. `alpha` and `beta` follow the last plane round, also when there are no row rounds. |
| Challenges | Scalars come from 64 bytes, at disjoint positions of the hash output. |
| Verifier | The link and all four equations match the specification, including the homogenization and the elimination of plane 0. Every size comes from the round. |
| Link pad | `z_m < 2^241` fixes the integer, honest values stay below it, and the quotient hides `<r_m, x>` to `2^-137` per test. |
| Batch | Two fresh 128-bit weights per proof, keyed by the operating system. Bisection by subtraction is exact. |
| Pads and blinders | Each has its own stream position or label. The API cannot prove twice for one commitment. |
| Masks | Exactly uniform: a rejected word is replaced from an independent stream. |
| Tag | Keyed by the seed, covers the context and every field, has unambiguous lengths, and is checked first, in constant time. |
| Delayed reductions | No accumulator overflows at `d = 2^23`, `B = 32767`. |
| Audit | Fresh weights per row; the aggregate has one encoding. |
| Erasure | Seeds, keys, pads, blinders and witness tables are erased on drop, except as in finding 5. |

Not checked: the dependencies, the generated machine code, and how the service uses verdicts and releases masks.

## Experiments

- **Malformed input.** 142,393 random alterations of commitments, proofs, masked updates, sums, aggregates, claims and
  projections, with overflow checks on, over six layouts that include `d = 1`, `B = 1` and `N = 0`. None panicked. No altered
  submission, claim or projection was accepted, no altered aggregate passed the audit, and every sum that decoded had one encoding.
- **Limits.** All coordinates at `+B` and at `-B`, with the norm exactly `N`, are accepted at `d = 2^23, B = 32767`, at
  `d = 2^23 - 1, B = 1`, and at `d = 1` with 128 subsets.
- **Mutation testing.** 51 faults, one at a time, in a copy of the crate. Deleting any of these checks fails a test of a dishonest
  prover: digest, projection seed, link range, link equation, each of the four equations, slack bits, tag, `nu`, `v`,
  canonical scalar, canonical `y` and `v`, padding. So do equal batch weights and equal audit weights.

## Findings

1. **22 mutants pass every test of behavior.** Twenty fail only the frozen hashes, which any layout change regenerates.
   - Generators: `H = G[0]`; `G' = G`.
   - Tag: not keyed by the seed; without any one of `nonce`, `link_seed`, `nu`, `v` or the challenges. The tag test alters two
     fields at once, so it does not isolate one.
   - Derivation: `kappa = 0`; `kappa` or the proof blinders without the nonce; the mask key equal to the row blinder key.
   - Pads: 128 bits of the link pad zero; `a_* = 0`; `m = a` past the slack bits.
   - Challenges: equal `beta`; equal `tau`; `alpha = beta_0`; `delta = gamma`; all row factors 1.
   - A constant key for the batch weights, or for the audit weights. These two pass the frozen hashes as well.

   Tests that these values are nonzero and pairwise distinct would close the gap.
2. **A holder's wrong key reads as the bank's fault.** `MaskClaim::check` returns false for it, whereas `MaskSum::add` returns
   an error. The coordinator checks its keys when it unwraps them, so only another caller could refuse an honest bank this way.
3. **The auxiliary vector is zipped with 192 generators and would be truncated silently.** Its last entry is `a_*`, and an
   unbound `a_*` forges any proof. The length is at most 152 today. A smaller `q` needs more link tests, so the limit should be
   asserted. A smaller `q` also needs a test of primality and of `(2 / q)^T`, and makes it easier to exceed `max_participants`,
   which no sum counts; only the audit would notice.
4. **Invalid proofs make a batch expensive.** In a batch of 64 at `d = 4096`, relative to all valid: 1 invalid proof 1.6x,
   6 invalid 2.5x, 32 invalid 4.1x, all 4.5x (medians of 11 alternating runs). Each split pays for the shared generators again.
5. **Limits that the documentation omits.**
   - The node that stores `y` is trusted for the projection. If it lies for a bank, a wrong `y` is accepted, and the round stalls at the audit.
   - The service can observe total proving time, which depends on `x`: 10.6 ms for zeros and 12.2 ms for uniform values at
     `d = 4096` (medians of 301 alternating runs), and no clear difference at 2,000,000. A fast path for zeros would widen this.
   - A holder's arithmetic on masks and blinders is variable-time; only its comparisons are constant-time.
   - The curve library's variable-time multiplication does not erase the digits of `a`, `m` and `s`.

## Second pass, at commit 0d82af5

These commits fit `q` to the round, allow any multiple of 256 as the column count, and add the fold, which changes the argument.
No break was found. The prover's rewritten row rounds were not reread; they cannot affect soundness.

- **Fold.** The analysis was rederived and holds: `z_a` and every `nu_j` precede `e`, so `V` and `Z` are fixed; a multiple of `H`
  in `L_0` or `L_1` cannot cancel for a random `e`; the batch weights match `L_0 + e Z + e^2 L_1`. It uses only `z`, which was public before.
- **Modulus.** All 16 values are prime, and the smallest `T * log2(q / 2)` is 149.997. The service passes its enrolled bank count as
  `max_participants`, and admits a bank only from its first round on.
- **Columns.** Padded columns have no generator and no entry in `z`, so they are zero. A row's link sum needs 63 bits at the widest layout and fits an `i64`.
- **Experiments.** 166,298 malformed inputs (layouts without a fold) and the limit cases (with one) gave the same results as before. Proving time no
  longer shows a dependence on `x`: 5.88 to 5.96 ms at `d = 4096`.
- **Mutation testing.** 27 mutants: the survivors of finding 1, both group equations, both scalar checks of the fold and both inputs of its challenge.
  Each now fails a test other than the frozen hashes.

| Finding | State |
|---|---|
| 1 | Fixed |
| 2 | Open; not reachable through the coordinator |
| 3 | The length is asserted, and overflow of `q` is documented |
| 4 | Unchanged in the crate; not remeasured |
| 5 | Documented |
