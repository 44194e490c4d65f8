# Model review of the lookup argument

**This is a review by a language model that did not write the change. It is not an outside audit.**

Reviewed: `crates/proofgate-proof` and `docs/protocol.md` from c09b729 to ee91089 (`lookup-argument.md`). Later commits are not covered.

Result: no break of soundness, zero knowledge or completeness was found. The findings concern a fixture, tests and documentation.

## Derived from the code

| Area | Conclusion |
|---|---|
| Root's denominator | Needs no check. `W` is fixed before `theta`, and no leaf has the zero polynomial as its denominator. A root with a zero denominator is then a false claim, which the layers reject. |
| Multiplicities | Need no range proof: a digit outside its table leaves a pole that no table entry has. This rests entirely on their rows preceding `theta`, since any one of them cancels the root if it is chosen later. |
| Entries after the tables | The prover may choose them freely if they sum to zero. They are constants in `theta`, and do not reach `x`. |
| Pad row | Is committed before every challenge, enters the constraint linearly, and is opened with the weight `delta^2`. Its unused columns have the weight zero in `L`. |
| Shared generators | `P` and `C*` have separate equations with independent batch weights. The length of `z_a` confines `P` to the first columns. |
| Transcript | Every message precedes the challenges that depend on it. The schedule and all lengths follow from the round, so the messages need no labels. |
| Digits | `len_0 - 1 + w (len_1 - 1) = 2B` and `len_0 >= w` for every `B`, so the sums are exactly `0..=2B`. The tail of the last row is range-checked too, so the link's `x = 0 mod q` means `x = 0`. |
| Zero knowledge | Every round coefficient, child and evaluation has its own pad, and the pad row and `S` have separate blinders. |
| Mask claims | `delta` and `u_row` isolate the blinder of each `C_r`, whatever the blinders of `A_r` are. No accepted update can fail the audit. |
| Link | The weakest modulus has 27 bits and 5 tests, with an error of about `2^-130`; before, it was `2^-150`. Each attempt costs a hash of the header, so a forgery takes more work than the `2^126` of a discrete logarithm. For `2^80` attempts the success probability rises from `2^-70` to `2^-50`. A forged link fails the audit and stalls the round; it cannot move the model. The sixth test was restored after this review. |
| `unreduced.rs`, `combine.rs` | Exact for all canonical inputs, not only random ones. The verifier's sums have at most `2^16` terms per proof. |
| `prover/packed.rs` | At 65,536 columns, 15 bindings keep a value below `2^257`, a column below `27 * 2^58`, and a sum of `2^14` products below `2^520`. Wider rows need a new analysis. |
| HPKE | Labels, suite identifiers and the key schedule are those of RFC 9180. An all-zero shared secret is refused on both sides. `aws-lc-rs` erases its copy of the shared secret. |
| `crrl` | Its decoding has the checks of RFC 9496, and the existing differential test covers the non-canonical encodings. |
| Erasure | The new trees, layers, slopes and bit sums are erased on drop, and their vectors do not grow. HKDF states and packed sums are stack copies, which the protocol page excludes. |

Not checked: the dependencies beyond the functions named above, the generated machine code, CPUs without AVX-512, timing, how the service uses
verdicts, and a concrete Fiat-Shamir bound outside the algebraic group model. No fuzzer was run.

## Experiments

- **A literal prover** (`tests/reference.rs`) builds the tree from the protocol page, on arbitrary scalars. Its submissions equal those of
  the vectorized prover byte for byte on 12 layouts, up to 65,535 coordinates.
- **Cheats, all rejected:** a low digit of -1; a fractional high digit; an error in exactly one layer, for each layer; a tree of zeros down
  to each layer; a multiplicity solved after `theta`; a high digit counted in the low table; a private blinder in each row; a value moved
  between the two group equations; openings of `p - 1` in a batch with a valid proof.
- **Limits, all accepted and audited** (`tests/edge_cases.rs`): `d = 2^23` with every coordinate at 32767; `d = 1` and `B = 1` with 35 subsets
  and every modulus; `N = 0`; 128 subsets; every coordinate value for 47 bounds, with one digit and with two.
- **Mutation testing.** 38 faults, one at a time, without the frozen hashes. They delete a check, the root, one of four other layers or the
  leaves, omit a message from the transcript, or make challenges, pads or blinders equal. The change's own tests detect 34; see finding 2.

## Findings

1. **The fixture of the stored formats held bit-plane proofs**, so `proofgate audit verify` refused its bundle and the format test failed. The
   proof format changed without a new version, which is allowed because version 1 is unreleased. The fixture is regenerated. Stored proofs
   from before 2a787af do not verify, and the commitment's row width changed too.
2. **Four mutants passed every test of behavior.** Three omit a row commitment from the transcript, because the test altered only row 1
   of each list. One of those, the last row of multiplicities, lets a prover pass any coordinate. The fourth gives two messages one pad.
   Each now fails a test.
3. **The removed dense witness had no replacement.** No test could commit to a negative or fractional digit, and the vectorized sumchecks had
   no second implementation. The literal prover restores both for the tree and the column rounds.
4. **The protocol page stated the Fiat-Shamir loss without its model.** It now names the algebraic group model.
