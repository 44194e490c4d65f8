# The latency of a receipt

## Problem

The burst's receipt p99 was 71-83 ms against a target of 50, and no better than at the baseline (`service-speed.md`). A receipt took three calls
of the bank and six log entries, three of them signatures. A single verification took 6.6 ms on machine A of [release-figures.md](release-figures.md).

`measure.py --stages` was built first. It showed that no stage dominates: every RPC costs 0.4 to 1 ms, and a commit 2 ms, because each message wakes an
idle virtual core. Even after the first change below, and with one worker thread per runtime, an update caused 245 context switches, 62 TCP
segments and 14 disk flushes.

Machine B's host changed its p50 between 18 and 120 ms for the same binary, so its figures rank only large differences. Rows are **one run each**
unless stated.

## Changes kept

| Change | Commit | Its own effect |
|---|---|---|
| A small body follows its header and shares its entry; the leader collects a receipt's signatures into one entry; routine entries wake fewer tasks; small hashes and claims run in place. Not timed apart | 3c59222 | 3 entries instead of 6, and 1 call instead of 3. B, 171/s: p50 29.2 to 24.2 ms, p99 48.5 to 40.0 |
| The lookup argument and the faster X25519 (`lookup-argument.md`) | 2a787af | B: p50 24.2 to 20.1, p99 40.0 to 29.7. With the row above, on A: p99 50-57 (four rounds) |
| Up to three signature collections at once; no early response headers for a complete upload | 28db75a | A: p99 49 |
| A socket is polled by the runtime that serves it. Before, each inbound RPC of a node was first seen by the banks' runtime | 3cac0ae | A: p50 20 to 18, p99 49 to 43, together with a faster single verification (3.6 to 3.1 ms) |
| Nodes ask Linux for time slices of 0.1 ms | 30accad | A, back to back: p99 43 to 32; the median of the first ten seconds 30 to 23 |

**The tail.** On A, all slow receipts were in the first ten seconds, when few banks send and all prove. Every stage with a message was two to four
times slower then, and verification was not. Wrong guesses: queueing at the ramp's peak, the scan for repairs, and the banks' syncs. Our explanation
is that a woken thread is placed behind a proving thread and waits for its 2.8 ms slice. Shorter slices removed half of the excess, which supports it.
Running the simulated provers at idle priority might remove the rest, but would improve the measurement and not the service.

**An attached body under overload.** The first version ignored it unless an upload grant was free. Saturated, most banks then sent it twice: 4,811
updates/s with 7 idle cores. Keeping it in memory until its turn gave 5,175/s, and 103 instead of 115 CPU seconds.

## Tried or considered, and dropped

| Option | Result |
|---|---|
| 1 or 2 worker threads instead of 4 | 20% and 10% less CPU on B, and no lower latency (p50 52 and 40 against 27, on a noisy host) |
| 8 node workers and 2 for banks | A: p99 42 against 49, the same p50. Not repeated, since time slices addressed the same tail |
| Receipts from signatures that are not logged yet | It would save a commit, but a resend could get other signers. Receipts stay byte-identical |
| Syncing the write counter in parallel with the log | About 1 ms per receipt, by estimate. A power loss between the two would look like a rollback |
| Pipelined AppendEntries | It needs ordered delivery, which the transport's one task per call does not give |
| Reusing a mask claim's seed for the mask sum | 2.4% of the saturated machine, by the profile, for a cache of secrets |

## On a busy host

With the host withholding about 40% of the requested CPU time, machine B's burst p99 was 62-136 ms on the final code. Three alternating runs at 171/s gave a
p50 of 21-28 ms and a p99 of 152-156 ms for c09b729, against 15-19 ms and 91-111 ms, with 36 against 25 CPU seconds.
