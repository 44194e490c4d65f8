# The speed of the service

The first pass. `receipt-latency.md` and `overload.md` continue it.

## Problem

The first burst took 110 CPU seconds per 3,000 updates and 660 MB per coordinator. The working machine had load averages of 100 to 900, so
it served for profiles only. Times below are from the idle machine A of [release-figures.md](release-figures.md), **one run each** unless stated. The first
run on a fresh virtual machine was often the slowest, which confounded two early comparisons of worker counts.

## Changes kept

| Change | Its own effect |
|---|---|
| mimalloc without transparent huge pages | 900 banks: 218 to 68 MB (482 to 78 on the working machine). The same CPU |
| An append-only log file instead of redb, which was most of the 22% of a coordinator's profile in the log thread | Written per burst round: 1.6-6.1 GB to 0.7 GB, although bodies grew by 30%. Coordinator CPU 17.6 to 15.4 s for 900 banks. Latency within the noise |
| Upload grants, with rarer broadcasts of polls (not timed apart) | 12,000 banks at 6,000/s: 2,580 to 3,813 updates/s, p99 2.9 to 1.5 s, 975 to 664 MB, 1.9 to 1.5 GB written. With 4 workers: 2,757 to 3,994/s |
| Four worker threads per node instead of 32 | The same run: 3,813 to 3,994/s, 92 to 85 CPU seconds, 664 to 467 MB. Spike p99 with 2, 4, 8 and 32 workers: 441, 282, 393 and 379 ms |
| No scan of the whole backlog for each lease | Not timed; it was linear in the backlog, under the queue's lock |

**The log file.** A record is a length, a checksum and one group commit. Reading stops at the first bad record, and the write counter
already tells a torn tail from a lost write. Compaction writes a new file. Overwriting preallocated blocks syncs in 0.14 ms, and appending
in 0.66 ms. The first version preallocated with one write of 1 MiB, and was charged ten times the bytes of redb (2,563 against 254 MB).
Our explanation is that the page cache dirtied one large folio at each commit; with writes of one page, the excess went away.

**Overload.** With 30,000 banks, headers took over 200 ms and stores over 500 ms, so banks hedged both. Each hedge cost a TLS handshake,
and a signature check or two more copies of the body. Every fourth poll also connected each waiting bank to every coordinator. The median
body then waited 6.8 s for a verifier, and the round was extended by 2.5 s. Now a coordinator asks 128 banks at a time to upload, and the
others wait in a long poll, which is not hedged. A coordinator confirms with a ReadIndex that it is not stale, so broadcasts can be rare.

## Tried and removed

Commit `bfb9b89` holds these behind switches, with the trace of each stage. 600 banks at 180/s, in ms:

| Variant | p50 | p99 | Service CPU (s) |
|---|--:|--:|--:|
| None | 32.2 | 45 | 19.5 |
| One worker thread (turnaround 73 ms instead of 39) | 32.2 | 47 | 17.1 |
| Sign receipts while earlier signatures are in flight (`c04fb14`) | 33.7 | 49 | 19.8 |
| Single-threaded verifier runtime, and small bodies hashed on the worker | 33.7 | 50 | 19.2 |
| Raft on its own thread and connections | 35.4 | 58 | 20.0 |
| openraft's `broadcast_submitted_on_append` | 33.9 | 51 | 19.7 |
| 16 concurrent proposals instead of 3 | 32.8 | 52 | 19.3 |

Wrong guess: wake-ups and the four commits dominate a receipt. The commits take about 10 of 32 ms, and verifying batches of one takes 12.

## What did not improve

The standard burst is no faster than at the baseline on this CPU. Its coordinators use about 10% less CPU, but wider commitment rows
made a single verification slower (4.9 to 6.6 ms) and the body larger (43 to 55 KB). Turnaround rose from about 90 to about 110 ms; the cap
of four workers is the suspect, and was not tested alone at 3,000 banks in a burst.

Not tried: precomputed tables for the fixed cost of a verification, starting verification before the body's entry commits (about 2 ms),
reusing the seed of a mask claim for the mask sum (3 of 9 decapsulations), and the folded proof with its 39 KB upload.

The spike also showed an error in the checker: a flipped bit in the tag of a mask claim is rightly refused as `mask_mismatch`.
