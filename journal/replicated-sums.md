# Replicating sums instead of bodies

**This design is not built, and this analysis has had no independent review.** It records what the missing commitment would cost, and an attack on its obvious form.

## Problem

Each body is copied to a second site, which doubles the bytes that a site receives. Four 8-core machines cannot take that in the real round, even over plain TCP. Bodies add, so a receipt needs only a
durable sum that contains the body. But then one node has the only copy. It could report a wrong sum or a wrong projection, and so void the round at the audit.

## The commitment

The masked update `y` has 245 rows of 8,192 residues. The bank adds `D_j = sum_c y[j][c] * G_c` for each row `j`, without a blinder, and the transcript absorbs these 8 kB before the link tests.

- **A sum.** A node sends the unreduced sum `S` of a batch. A replica draws weights `w_j`, and checks that `sum_j w_j S[j]` opens `sum_j w_j sum_i D_ij`.
- **The link.** For test `m`, the node sends the integer vector `u_m = sum_j rows_m[j] * y[j]`. The second site checks that it is short and opens `sum_j rows_m[j] * D_j`, and projects it. That is about 0.43 MB for eight tests, beside the proof's 0.29 MB.

One thread of a loaded Zen 5 machine, three runs, with 22-bit residues. The programs used `crrl` and `curve25519-dalek`, and checked their results against each other.

| Work | Time |
|---|--:|
| The bank's proof today, for comparison | 0.54 s |
| The bank's row commitments, with two 11-bit windows that share their buckets | 1.16-1.17 s |
| The same with `curve25519-dalek`'s multiscalar multiplication, from eight rows | 1.3-1.8 s |
| Decoding one bank's rows, on each replica | 0.8-1.0 ms |
| Checking one batch's sum, on each replica | 21-24 ms |

So a bank would prove for three times as long. With a batch per site every 0.4 s at 80 updates per second, four replicas would spend 15 ms per update on sums, before the checks of the link.
The copy that this replaces costs the service about 35 ms, and the machines' network about as much ([near-saturation.md](near-saturation.md)).

## The rows are not integers

`D_j` binds a vector modulo the group order `l`, and nothing proves that it is short. A bank whose node colludes can commit to the fraction `a / b` in one row. Its `u_m` is short if `b` divides that row's
eight challenges, which takes `b^8` attempts at the transcript: 256 for `b` = 2, and 2^64 for `b` = 256.

One such row is harmless. If the batch's sum is an integer as a rational number, it is also right modulo `q`, because `b` is prime to `q`. But the sum is checked modulo `l`. Fractions whose denominators have a product near `l`
could add to a short value modulo `l` that is not their rational sum, and the audit would then fail for the whole round. Each fraction with a denominator below 256 gives 8 of the 252 bits at most, so that would take one ingest node and some dozens of banks.
Whether a lattice reduction finds such numerators within the bounds was not tried.

A further test with 128-bit challenges would rule out every denominator that a bank can search for, at another 0.16 MB. That is the form to review.

## Why it was not built

- It changes the proof's transcript, so no bank of release 0.2 could take part.
- Eight 4-core machines, the same number of cores, [now hold the burst](near-saturation.md) with copies.

Neither reason is a measurement of the design itself. On four machines it may still be the only one that keeps up.
