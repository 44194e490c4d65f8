# Segments

## Problem

Running statistics and the report need bounds and scales other than those of the weights. One vector with one L2 bound cannot hold them: a cheater would send a zero report and spend its
share of the norm on the weights.

## Options

| Option | Verdict |
|---|---|
| Extra rows in the matrix of the weights, left out of the norm | Nearly free, but not built. A row selector raises the degree of the norm's sumcheck, and the rows would share `B` and `q` with the weights, so 8-bit weights would give 8-bit statistics |
| A second, simpler proof for small segments, with every flag as a bit of the auxiliary vector | Not built. About 6 KB instead of 18 by a count of its messages, but a second protocol to review, for a gain that matters only with small models |
| 128 columns for small segments | Not built. It saves 4 KB, and needs a histogram with fewer edges and rows that are not whole blocks |
| **The same proof per segment, with shared encapsulations and one batch of group equations** | The soundness argument applies unchanged, and a round with one segment keeps its bytes |

Sharing the encapsulations saves one X25519 operation per subset and segment at the bank and at each key holder, which is most of a small mask claim. Each segment keeps its own modulus: one for all
would have raised 8-bit weights from 20 to 28 bits per coordinate.

## Cost

`docs/protocol.md` has the table. The report's cost is fixed, so it is half of a submission at 4,096 coordinates and 0.2% of one at 2,000,000.

An explicit `l2_bound` keeps the report, because a fixed bound is the one that clips unnoticed. `report = false` removes it. The simulator's workloads use that: their banks send integers that are never clipped
and declare no metrics, so the report would say nothing, and their rounds keep the bytes that earlier figures were measured with.

A round with one segment was timed against the previous release, alternately, at a load average above 30. At 4,096 coordinates the medians of nine runs were 7.9 and 8.2 ms to prove, and 0.53 and 0.56 ms to verify; the
least times were 7.0 and 6.5, and 0.50 and 0.40. The difference is within the noise.

## Mutants

Six weakened checks that no test used to notice now each fail a test: one weight for all slack bits, a link response left out of the transcript, 32-bit challenges, fixed audit weights, a range check of the first response only,
and a context without `q`. cargo-mutants then found two more: the audit's comparison of parameters, and the exact end of the link's range. It changes operators and return values, so it would not have produced any of the first six.
