# Streaming bodies

## Problem

At cf1131c an upload reserved a whole body of memory, was stored, then copied, then read and hashed again for each verdict and for the sum.

| Symptom | Figure |
|---|---|
| 150 honest banks on 2 Mbit/s evicted each other from memory | all 150 refused |
| Receipts at 80 ms, 3,000 x 2,000,000 on separate machines | p50 2.7 s, p99 6.9 s; plain TCP with a forwarded copy took 0.8 s and 2.0 s |
| Round trips before a large body flowed | the header's, a commit, TCP and TLS to the ingest node, and the response headers |
| Two batches shared a descriptor, and Linux reports a failed writeback once | a body could be reported durable when it was not |
| Ingest nodes did not check enrollment or the header | any certified bank could store bodies and add commands |

## Design, and what was rejected

| Choice | Alternative | Why |
|---|---|---|
| The only state between calls is the blocks on disk, which a resumption hashes again | Keep the hash and the projection of an interrupted upload in memory | One mechanism serves a reconnect, a move to the partner and an eviction. It lets a bank cause a rehash with one short call, so the fifth and later resumptions are paced |
| The receiver sends a status every 250 ms, and only silence starts a hedge | The sender watches its own send progress, as before | A slow link and a slow node look the same from there |
| Credits from one budget | HTTP/2 windows alone | A window that fills a distant link (16 MiB) is two bodies of unaccounted memory per upload when the disk is slow |
| A forwarder follows the record, from memory or else from disk | Backpressure from the partner to the bank | A dead partner costs the bank nothing. No transfer waits for another node while it holds memory, so one budget cannot deadlock |
| Each holder logs its own signed batch | The first holder collects signatures | One hop less, and a signature covers a batch |
| A record is durable only if no sync has failed since before its first write | One descriptor per batch | A streamed body's writes precede its sync by seconds |
| A CRC per block, in memory | BLAKE3 chaining values | Blocks are not aligned to the masked update in format 1, and a CRC suffices for a disk's faults |

## Steps

3,000 x 2,000,000 on 36 machines of 4 cores, **one run each**. The rows include others' changes to later stages, which take 0.1 s (LAN) to 0.3 s (sites 20 ms apart) of a receipt.

| Receipt p50 / p99, s | LAN | 80 ms | Mixed links |
|---|---|---|---|
| cf1131c | 0.41 / 0.72 | 2.74 / 6.93 | 1.78 / 7.94 |
| Streaming, started with the header (febb4dc) | 0.33 / 0.94 | 1.87 / 4.71 | 1.49 / 3.66 |
| The receive window (386a887) | | 0.65 / 1.33 | 1.14 / 3.41 |

On one machine with a load average over 100, all 200 banks of `slow_links` were accepted. With one of six ingest nodes throttled to 50 Mbit/s during a burst of
200 banks, the slowest receipt took 4.4 s instead of 8.0 s, and the median 0.79 s instead of 1.35 s.

**The receive window.** After the rewrite, 8% of the uploads at 80 ms took 0.75 s and the others 1.4 to 6 s, at any load. Wrong guess: that the pause for the first
credit, or a long idle period, disturbs BBR. A script with plain TCP over a delaying tunnel showed neither effect at an MTU of 1,500, and erratic times at the
cluster's 60,000, where Linux's initial window is two segments.

| Plain TCP, 80 ms, seven transfers each | MTU 1,500 | MTU 60,000 |
|---|---|---|
| Upload of 7.5 MB | 0.82-0.85 s | 0.71-0.79 s, of which 0.33 s limited by the window |
| The same, after raising and resetting `SO_RCVLOWAT` | 0.82-0.84 s | 0.51-0.53 s |
| Download of 8 MB | 0.85 s | 0.80-2.10 s |
| The same, with `SO_RCVLOWAT` | 0.85 s | 0.47-0.48 s |

So this gain belongs to jumbo frames. On the Internet, slow start alone takes 0.83 s.

**Admission.** At first only the leader admitted an upload, once its header was logged. When the leader's site was killed, every resumption and substitute copy waited
2 s for the election, the burst afterwards made four healthy nodes look slow, and they shed 37 uploads; the slowest receipt took 8.6 s. Now any coordinator admits, provisionally
if the log would take the header, and a partner's delay is averaged over a second from its first credit.

**Partners.** With one fixed successor, the second copy was up to 0.9 s behind the first at p99 on some pairs of nodes, and 0.04 s on others. Wrong guess: that BBR
underestimates a connection that mostly carries slow banks' blocks. Replaying that pattern over a lossless tunnel gave 0.08 s at most, with BBR or CUBIC over 8
connections. We took the cause to be queueing on one pair's path, and a node now picks the partner with the fewest copies in progress. That change was not measured alone.

**A simulator artifact.** Half of the simulated banks were three round trips slower: those that exit after their receipt bypassed `Bank::prepare`, which connects in advance.

## Roofline

The profile of an ingest node that stored about 100 copies of 6.5 MB, and also folded them and served the result, on a 32-core VM under other load:

| Work | CPU per copy |
|---|--:|
| Unpacking and projection | 3.0 ms |
| TLS | 1.5 ms |
| BLAKE3, once | 1.2 ms |
| CRC, on writing and reading | 0.6 ms |
| Copies between the socket and user space | 0.9 ms |
| **Needed** | **7.2 ms** |
| Copies in user space (TLS records, HTTP/2 frames, aligned blocks) | 3.0 ms |
| Thread switches and wake-ups | 11 ms |
| **Measured, with everything else** | **48 ms** |

The roofline is not reached. A bank's frames are 16 KiB, each can wake the handler's task, and each block visits a blocking thread; fewer wake-ups are the next gain.

## What it costs

[service-cost.md](service-cost.md) has since removed the extra commit. A small body used to share its header's log entry. Now the header and each holder's report are separate, and a report must follow the header's commit, so a receipt has one
more commit in sequence. A coordinator syncs a small body while its header is being logged, which hides the store. With 800 banks of 4,096 parameters, both versions running at once on
a machine with a load average of 250 to 350: p50 72 against 85 ms and 21 against 25 CPU seconds in one run, with the signatures of other changes included. In the other, the new version
had a p50 of 273 ms and a p99 of 2.4 s against 79 ms and 0.22 s; two further runs with tracing did not repeat that, and its cause is unknown.

**A burst without grants.** We assumed that statuses would replace the upload grants. In `standard_spike` (3,000 small bodies in one second) on a starved machine they did not:
statuses came late, banks started 4,408 hedges, each to a coordinator that they had no connection to, and every waiting admission woke for every log entry. A small body now
moves only when the bank's calls move to another coordinator, or after 5 s, and an admission wakes for its own bank alone. The two changes were not timed apart.

| `standard_spike`, one run each, in order | Load average | Receipt p50 / p99, s | Service CPU, s |
|---|--:|---|--:|
| Before these changes | 250 | 18.3 / 20.5 | 64 |
| cf1131c | 220 | 2.5 / 3.4 | 31 |
| Before, with tracing | 140 | 5.7 / 6.1 | |
| After | 76 | 1.5 / 2.0 | 38 |
| cf1131c | 47 | 0.36 / 0.59 | 30 |
| After | 50 | 1.08 / 1.49 | 45 |
| After, with tracing; no hedge | not recorded | 0.39 / 0.53 | |

The machine was shared, so these runs do not show that the burst is as fast as it was.
