# Projections, ranges of folds and hedged claims

It continues [coordinator-cpu.md](coordinator-cpu.md). Profiles are of four sites with eight ingest nodes on five virtual Emerald Rapids cores with AVX-512, beside other builds, one run each. The cores' speed varied by a third,
so samples are compared with those of a function that did not change.

## Problem

On eight Zen 3 machines with a site lost, the coordinators' machines were saturated. Masks were 37% of the service's samples there: 16% the cipher, which runs near its limit of four blocks per cycle, and 13% the projection of claims.

## Projections

An integer product costs a multiplication and an addition, and a vector unit does both in one instruction only in floating point. Products of 22-bit residues are exact there for 256 rows. Times are for eight tests of 2,000,000 residues
in the first-level cache, as the best of 101, in ms. The limit is 1,000,000 cycles with AVX-512, and twice that with AVX2.

| Kernel | AVX-512 | AVX2, same CPU |
|---|--:|--:|
| Integers by rows, as bodies were | 1.54 | 2.18 |
| Integers by columns, as claims were | 1.14 | 1.65 |
| **Floating point by columns, four rows by four tests** | 0.53 | 1.05 |
| Four by two; six by four; eight by two | 0.61; 0.70; 0.92 | 1.35; 1.27; 1.21 |
| The column factors, once for each of a body's 22 pieces | 0.36 | 0.42 |

An earlier attempt was dropped because it worked only up to 22 bits. Now the sums are drained before they can round, and above 24 bits a row factor is split in two. A sum starts at 2^52, so its mantissa is the integer, and the pass over the
column factors needs no conversion. That made it cheap enough for bodies too, so one function replaces both. Above 24 bits it does twice the multiplications, and by count gains nothing; that was not timed.

In the service, a body's projection fell from 1.83 to 1.39 times the samples of its hash. Those runs had 9 and 8 tests, which explains half of that.

Not built: IFMA and VNNI also give eight products per instruction, and need code per processor.

## Hedged claims

In a run that saturated its cores, the cipher had 4.4 times the samples of the commitments' decompression, against 3.2 in one that did not. That is 24 expansions per update instead of 18: nearly every claim was checked by both holders.
The hedge delay followed the first holder's latency, but assumed 20 ms until that had answered, so it failed exactly under load. It is now at least four times the median of the latest 15 answers, which one slow holder cannot raise.

## Ranges of folds

Adders, reducers and coordinators each unpacked a range into a new vector of 1.5 MB per term, added the vectors, and packed the result through two more buffers. `sum_terms` now adds 8,192 residues of all terms at a time, from packed bytes to packed
bytes. It also replaces the tiles of a holder and the ranges of `MaskedSum`. Zeroing on the threads that fold fell from 90 to 40 samples at an ingest node and from 121 to 40 at a coordinator, in a run with more folds. The whole gain was not isolated.

A fold still costs about 0.3 s on these cores, with no item above a tenth but copies:

| Per fold, with two pairs of sites | Passes over 5.5 MB | Least |
|---|--:|--:|
| Transfers, each with TLS and about six copies | 12 | 8, if each site had one node |
| BLAKE3 | 16 | 12, if a reducer kept its hash for the second coordinator; 4 ms |
| SHA-256, and a synced write | 4 each | 3 |

## Not changed: the pace of folds

Before the burst, 110 folds carry a fifth of the bodies, and cost 11 ms per update of the round. Half as many would save 3% of the CPU, at a time when the machines are idle, and add 0.27 s to those receipts on average and 0.55 s at worst.
The slowest receipts are those of banks on slow links at any time of the round, at 3.3 to 3.8 s, so that would cost the target for latency without reaching the one for CPU. In the burst, folds take about 3% of the cores.

## All changes together

They include [sparing busy machines](unequal-nodes.md#machines-that-are-shared-with-a-coordinator). `8cf81ef4` alternated with `5eb58d03` on 32 idle cores without AVX-512. Each of eight machines was two cores, to which an ingest node and a coordinator
or a verifier were pinned. The workload was one round of `real_round_local.toml` with eight ingest nodes, no dead upload, 2,400 banks in 30 s, and the leader's site lost 28 s before the deadline. Every run was valid, without an alarm.

| Code | Receipt p50, s | Receipt p99, s | Turnaround, s | CPU per update, ms | Wait for a core per update, ms |
|---|---|---|---|---|---|
| Before | 1.84, 1.97, 2.01 | 4.2, 5.3, 4.7 | 3.6, 3.3, 3.5 | 188, 143, 144 | 280, 330, 324 |
| After | 1.84, 1.74, 1.71 | 4.2, 4.2, 4.0 | 3.5, 3.1, 3.1 | 149, 139, 133 | 251, 204, 196 |

The first run was also the first to touch the machine's memory. Without it the CPU time falls by 3% to 8%, and in the coordinators by 9%. The ingest nodes beside a verifier took 1.19 instead of 1.08 times the CPU time of those beside a coordinator.
The changes were not timed separately there.

## Against release 0.4

[performance.md](../docs/performance.md) has the runs of `a14c2c1f`, and [flower-comparison.md](../docs/flower-comparison.md) those of `5eb58d03`. The script kept each run's files, and 0.4's bodies filled the disk in its third run at 80 per second. So
this release and the first version have two runs instead of three. 0.4's first run at that rate was invalid, with 567 ms per update.

| Target | Result |
|---|---|
| 0.4 times the CPU at 80 per second | Missed: 146 and 155 ms against 327, or 0.45 and 0.47 times. 0.4 was 27 s behind in that run; on a tmpfs it once took 252 ms, which gives 0.6 |
| `distant_sites`: p99 2.0 s, turnaround 1.2 s | Missed: 3.0 s and 1.7 s |
| `standard_burst`: p99 80 ms, half the CPU | 73 and 93 ms; 1.03 and 1.20 times the CPU of the preceding run |
| `standard_spike`: p99 0.3 s | Missed: 0.6 s |
