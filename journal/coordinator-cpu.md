# The coordinators' CPU

It continues [batches-and-masks.md](batches-and-masks.md). "Busy" is five virtual Zen 3 cores of a loaded machine, where one binary's CPU time varied by 20% between runs. "Idle" is a machine with 32 such cores that ran
nothing else. Neither has AVX-512. Figures are one run each unless stated.

## Problem

In the real round on eight machines, the coordinators' machines were the saturated ones, at 68 ms per update. Masks had 22% of such a machine, and the projection of claims as much as the cipher. With small updates, the service took more CPU than release 0.4.

| Per update, idle | `real_round_local` | `standard_burst` |
|---|--:|--:|
| Calls between nodes | 46 | 23 |
| Of those: polls of the coordinators and heartbeats; ranges of folds; AppendEntries | 16; 14; 7 | 1; 4; 8 |
| Signatures verified, on all nodes | 40 | 24 |
| Tasks on blocking threads | 27 | 11 |

## Masks

The old and the new crate were linked into one program and took turns. Times are medians of 61 on the busy cores, for 2,000,000 residues.

| Change | 22 bits, ms | 28 bits, ms |
|---|--:|--:|
| A claim is projected by columns, four rows and two tests at a time | 2.52 to 2.09 | 2.26 to 1.83 |
| The masks of a sum share their counters, and each is truncated and added in one pass | 1.16 to 0.94 | 1.11 to 0.94 |

With six claims and twelve additions, that is 5 ms per update. A body is still projected by rows: it arrives eleven rows at a time, too few to pay for the last pass over the column sums.

On machines with AVX-512, the projection had 0.93 and 1.10 times the samples of the cipher in two coordinators' profiles, and 0.51 to 0.73 times in three profiles of a later run with 12,000 banks.

| Other kernels for eight tests, without the cipher | ms |
|---|--:|
| By rows, as before | 1.4 to 2.2 |
| **By columns, in 64-bit integers** | 0.95 |
| By columns, in floating point | 0.80. A whole claim gained 23% instead of 17%, but only up to 22 bits |
| Winograd's inner product, without its correction terms | 0.9 to 1.3 |
| By rows, with several rows or tests per pass | 3.5 to 7.4: the compiler did not vectorize them |

| Not built | Why |
|---|---|
| Projecting the sum of a holder's masks once, which halves the projections | Errors in two subsets cancel. That is harmless only if the checked groups partition the subsets, which hedged checks do not |
| The same with secret random weights | A false claim would pass with probability 2^-22 instead of 2^-149 |
| Adding a mask to its sum during the claim | The addition would stream the sum from memory for each mask, and not once per 16 |

## Threads, entries and memory

| Change | Its own effect |
|---|---|
| Two workers for a node's messages instead of four. Banks keep four threads | Idle, `standard_burst`: 27.6 to 24.7 ms and 272 to 237 context switches, with the same latency. The spike's p99 was 0.58 s, against 0.49 and 0.60 |
| The allocator returns free memory every 5 s instead of every second | Busy, 12 ingest nodes, with 30 s: page faults and `madvise` fell from 3.5 to 1.3 s, of 24 s on the threads that fold. 5 s was not timed alone |
| A node memoizes the signatures that it makes | 28 to 23 verifications per small update |
| The leader logs signatures at once, since folds pace them already | Saves half an interval per receipt. Not timed alone |
| Entries are at least 12 ms apart, instead of 6 to 12 by the commit's duration | Not timed alone. With 30 ms, entries fell by 37% and the CPU by 4%, but the receipt p99 rose from 64 to 91 ms |
| A fold's index entry and blob share one thread and one sync of their directory; a small blob is hashed in place | Two blocking tasks and a sync fewer per small fold and coordinator. Not timed alone |
| The hedge delay of a claim always includes the time of its work | An idle first holder made a busy one seem late, and the hedge repeated its checks. The real round's profile suggested up to nine claims per update instead of six; the gain there is not measured |

**One worker** took 23.1 ms and 188 switches in the burst. It was not chosen: in a spike, a coordinator's worker spends 0.75 ms per update on the busy cores, in no single function, so one would not carry 3,000 per second.

**A wrong guess: that the short time slices slow down computations.** `3a9f1196` gave claims, sums and verification the kernel's default slice. In two alternating pairs on saturated cores, the service took 436 and 431 ms per update, against 471 and 443 without it.
But the banks, which had not changed, differed by as much, and the context switches were equal. It was removed.

## Result

Release 0.4 alternated with `e07f0456` on the idle machine, one round per run. The large workload is `few_cores.toml` with 1,600 banks in 20 s of a round of 50 s, four threads per verifier, and its files on a tmpfs.
It is a first round, so it includes mapping the bodies' memory. The burst lacks its replaying banks. In the second pairs the host withheld CPU time, so their latencies say nothing.

| Workload | Code | CPU per update, ms | Coordinators | Receipt p50 / p99, ms |
|---|---|---|---|---|
| 2,000,000 parameters, 80 per second | 0.4 | 252; 254 | 91; 99 | 566 / 854 |
| | `e07f0456` | 153; 198 | 65; 82 | 665 / 1,075 |
| `standard_burst` | 0.4 | 26.6; 34.8 | 19.5; 26.2 | 138 / 244 |
| | `e07f0456` | 27.4; 39.2 | 20.9; 30.6 | 43 / 70 |
| `standard_spike` | 0.4 | 12.3 | 9.9 | 441 / 674 |
| | `e07f0456` | 10.8 | 8.5 | 431 / 647 |

**Three targets are missed:** the large update takes 0.61 and 0.78 times the CPU instead of 0.4, the small one 1.03 and 1.13 times instead of half, and the spike's p99 is twice its 0.3 s. The burst's p99 is within its 80 ms.
Its CPU is 5% below the 28.7 ms from before the workers and the entries changed, on another such machine, which is less than their separate figures promised.

## What remains

- A fold of 2,000,000 parameters cost about 0.5 s on the busy cores with 12 ingest nodes, before sites were paired: TLS, copies and hashes of its ranges. Folds run 1.8 times per second whatever the rate, so they dominate outside the burst.
- Polls and heartbeats cost per second too. The failure detector depends on their intervals.
- In `standard_burst`, the two verifications alone take 6 to 7 ms without AVX-512, which is half of the target. Their batches cannot grow within a p99 of 80 ms.
- A follower still gets an empty AppendEntries for each commit. Receipts wait for it three times, so it cannot wait for the next entry.
