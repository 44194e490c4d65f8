# Masks, batches and wake-ups

It continues [service-cost.md](service-cost.md). The machine was that of [cheap-banks.md](cheap-banks.md#figures): four cores, on which one binary's CPU time varied by 20% between runs, and at most 15 large updates per second.
**So the goal, 0.4 times the CPU of release 0.4 at 80 updates per second, was not measured.** Shares of one profile and counts of context switches varied much less than times, and rank the changes. Figures are one run each unless stated.

## The cipher

An update costs the coordinators 18 mask expansions. Their profile had more time in `Array::try_from_fn`, `array::map` and a closure than in the AES rounds. The `aes` crate loads 64 blocks through those helpers, and thin
link-time optimization does not inline them across code generation units, so each vector was a call.

| One mask of 2,000,000 words, median of 101, ms | |
|---|--:|
| `aes` 0.9.4 | 1.16 to 1.36 |
| 0.9.3; 0.9.2 with its AVX-512 flag | 1.17; 0.87 |
| The same rounds written with intrinsics | 0.32 to 0.45 |
| **`aes` 0.9.4, with one code generation unit for the calling crate** | 0.38 to 0.47 |

So the fix is one line of the release profile, and the project needs no cipher of its own. In the service, the cipher and its helpers fell from 38 to 6 ms per update. The first profile's cores were slower: by the unchanged passes beside
the cipher, the gain is a factor of 2.7. This also explains why an earlier attempt was [inlined in one build and not in the next](vector-arithmetic.md#failures-and-wrong-guesses).

Wrong guess: that a build with `lto = "off"` ranks the functions correctly. It also turns off inlining between the units of one crate, and proved in 1.79 s instead of 0.77 s.

## The projection

| Eight link tests of 2,000,000 residues, in isolation, ms | |
|---|--:|
| One test per pass | 0.59 |
| Four tests per pass; eight | 0.49; 0.48 |
| Four rows by four tests | 0.44 |
| Winograd's inner product, which halves the multiplications; without its correction terms | 0.39 |

Four tests per pass were built (`38b6319d`) and removed: in the crate, the projection of a body was 2 to 25% slower in each of five pairs of runs. The cause was not found, and unaligned factors are not it.
Winograd's method overflows from 28 bits on. A kernel by columns has the same number of multiplications, and was not built.

## Pacing

| Step, under load | Before | Now | Why |
|---|--:|--:|---|
| Log entries at 2,000,000 parameters | 6 to 12 ms | 38 ms | 80 updates per second make 160 proposals, which at 6 ms hardly share an entry. Each costs eight syncs and six calls |
| Read barriers | 12 ms | 40 ms | Banks' reads caused 10 of 38 calls per small update: one to the leader and three heartbeats each |
| Verification at 2,000,000 | 155 ms | 230 ms | At 40 proofs per second, a batch has 9 instead of 6. Its fixed cost is 13 ms, so that saves 1.3 ms per update, by calculation |
| The same near and after the deadline | 4 ms | 13 ms | With a backlog, every thread ran the fixed cost for a proof or two |

A lone request still waits for none of these. With one binary and a switch, 70 small updates per second made 451 context switches each instead of 480, with the same latency. At 12 large updates per second the switches were equal and the
median receipt took 0.62 s instead of 0.47 s: that rate is too low for any batch to fill. **The gain at 80 per second is calculated, not measured.**

Batches of 16 proofs need 400 ms, and would save 1.3 ms more.

## Small updates

Four coordinators took 700 updates of 4,096 parameters in 10 s. The last four rows have pipelined folds, which the first lacks.

| Variant | CPU per update, ms | Context switches | Receipt p50 / p99, ms |
|---|--:|--:|--:|
| Five folds per second, as in 0.4 | 39 | 379 | 171 / 302 |
| The earlier pacing | 47 | 480 | 84 / 205 |
| **Today's** | 46 | 451 | 83 / 212 |
| Entries 14 ms apart | 44 | 386 | 140 / 385 |
| One worker per runtime | 38 | 279 | 56 / 140 |

**The goal of half the CPU is missed, and faster folds have raised it.** The profile is flat: the kernel's scheduling has 22%, the rest of the kernel 17%, Tokio 11%, cryptography 14% and HTTP/2 with TLS 8%.

Tokio wakes a second worker whenever two tasks are ready, which accounts for two fifths of the switches. A verifier now has one worker, since its proofs run elsewhere. A coordinator keeps four: at 120 updates per second its main runtime took
2.3 ms for each, so a spike of 3,000 per second needs them. Tokio cannot change a runtime's size. Holding spare workers in a hook of the runtime could only ever release them, and blocking them in a task would strand the wake-ups that their threads have deferred.

What is left to try: a least interval between the folds of a small model, which trades the median receipt for CPU; and delaying the AppendEntries that only announces a commit, which is a tenth of the calls.

## Page faults

With `MIMALLOC_PURGE_DELAY=10000` instead of 1,000, faults took 22 instead of 32 ms per update, of 330, at 12 updates per second. The nodes' peaks grew by a sixth. Most of these faults are per fold or per round, and so a few milliseconds at 80 per second. Not kept.

## All changes together, at a low rate

`255dfb0b` also has bodies in memory, folds that two sites check, and the new failure detector. It alternated with `c320c301`, whose data path is that of 0.4. The workload was `few_cores.toml` with 100 banks and `training` updates,
in the last 8 s of a round of 42 s. The machine's load was 27 to 52. Every run was valid, and times are in ms.

| Round | Commit | CPU per update | Coordinators | Ingest | Verifiers | Turnaround |
|---|---|---|---|---|---|---|
| First | `c320c301` | 406, 361, 359 | 200, 176, 174 | 132, 116, 115 | 75, 70, 70 | 1,717, 1,368, 1,491 |
| | `255dfb0b` | 406, 408, 402 | 175, 179, 171 | 176, 172, 176 | 56, 57, 55 | 507, 484, 362 |
| Second | `c320c301` | 349, 298 | 168, 145 | 118, 103 | 63, 50 | 1,505, 1,362 |
| | `255dfb0b` | 381, 318 | 184, 156 | 137, 112 | 60, 50 | 762, 429 |

**At 12 updates per second there is no gain: a second round costs 7 to 9% more.** In the first, 49 ms per update map the bodies' memory, once per process. The rest of the difference was not divided.
Masks are now a sixth of a coordinator's profile, and scheduling, Tokio and HTTP/2 together over a quarter. Folds, heartbeats and probes cost per second and not per update, and this round has only 100 updates to share them,
so the table says little about 80 per second. That needs `real_round_local.toml` on 32 idle cores, and its second round.
