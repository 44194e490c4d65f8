# Bodies in memory

## Problem

Release 0.4 synced each body at both holders: 35 GB per real round, on the way to the receipts. On eight machines with disks of 125 MiB/s and a site lost, the disks had four fifths of the rate that the burst needs, and the round took 61 to 98 s.
Since a receipt waits for a [fold that two sites have computed](checked-folds.md), those syncs protected only bodies whose banks were still waiting for an answer.

## The store

| Choice | Alternative | Why |
|---|---|---|
| Blocks of 256 KiB from a pool | One buffer per body | A bank that sends one byte would hold a whole body |
| An interrupted upload keeps its hash and its last block | Hash the blocks again, as before | That needed a pacing of resumptions and a second cache for the last block |
| The limit follows the available memory every second | A fixed fraction | Local clusters have a dozen nodes on one machine |
| Settled bodies are dropped at the limit | Spill everything | A disk that is slower than the uploads would again set the pace. It costs the recount, which a restart does too |
| The leader lists the bodies that the log has at a node, and whether each is settled | A node takes a body that it has added for settled | The fold may fail afterwards. The same list tells a restarted node what it lost |
| One direct write of one block at a time | Buffered writes and a rate limit | Dirty pages are a backlog that the log's sync can wait for. A queue depth of one needs no rate |
| A retained proof is synced before the holder's report | Leave it to the coordinators, which copy it after the acceptance | A power loss in between would lose the proof of a receipt |
| The leader's view says whether a round retains proofs | Wait for two coordinators to say so | It would delay the first bodies. If two of them contradict it when the round ends, the proofs are saved then |
| A file of release 0.4 is read as a spill file, after one hash | Load it into memory | It may not fit |

The transfers' budget, with its penalties, stays: it bounds the windows, which a spill cannot free. Gone are the group commit of bodies, the count of failed syncs, preallocation, the copy of proofs out of bodies with its three kinds of retry, the disk queue and the withholding of statuses during a stall.

A node still creates the round's file of bodies, empty. A salvage tells a stale log by it, and independent test scripts read the proof's length from its name.

**A race in a test.** After a restart of all nodes, `banks_upload_again_in_a_round_of_release_0_3` timed out in 2 of 25 runs, waiting for an upload to succeed. The cause is harmless: an upload whose copy fails logs its own report beside holders that have not yet reported their loss, and the body then counts as stored.
Every later upload is answered with "does not need this body", which the test took for a failure. `failed_upload_before_the_reports_of_a_loss_still_gets_its_receipt` forces that order with two failpoints: it gets that answer for good, and the one new copy
is folded and receipted. The first two timeouts printed no error, so they cannot be compared with it.

## CPU per upload

`cargo bench -p proofgate-dataplane` sends bodies of 5.8 MB through a node to its partner. The machine had a load average of 25 to 45, and one configuration varied by a third between runs. So the first table scales each run to the same time in hashing, projection and AES, under `perf`, which adds about a fifth.
Cells are medians of three runs, in ms per body at the node + at its partner. All rows already keep the bodies in memory.

| Path | 8 banks at full speed | 20 banks at 100 Mbit/s |
|---|--:|--:|
| HTTP/2 as it was | 22.9 + 12.3 | 31.1 + 14.3 |
| Reads of 128 KiB, frames straight to the handler, coalesced wake-ups | 20.0 + 11.6 | 25.0 + 13.3 |
| And one runtime per thread, which also drives the copy's connection | 17.8 + 12.3 | 25.1 + 13.6 |
| And 256 KiB of TLS records per write of a copy: **kept** | 16.4 + 12.2 | 22.4 + 13.2 |
| Instead, frames of 257 KiB between nodes, with 512 KiB per write | 16.6 + 11.5 | 23.3 + 12.9 |
| Instead, frames of 64 KiB from banks | 17.6 + 11.8 | 25.5 + 14.0 |
| A plain TLS stream per body, read straight into the blocks, without statuses or credits | 13.5 + 8.7 | 20.5 + 9.4 |
| Hashing, projection and AES alone | 5.0 + 4.1 | 6.1 + 4.7 |

Single changes, unscaled, as medians of three alternating runs with 20 banks. Differences under 2 ms are within the noise:

| Change | Before | After |
|---|--:|--:|
| Reads of 256 KiB | 25.0 + 13.2 | 23.1 + 12.2 |
| Yielding to the handlers after 256 KiB | 25.0 + 13.2 | 24.1 + 12.9 |
| No copy into the inbox | 25.0 + 13.2 | 23.2 + 13.1 |
| Larger frames and writes between nodes | 25.0 + 13.2 | 23.6 + 11.4 |
| A low-water mark and a timer of 10 ms, after those four | 21.3 + 10.4 | 18.4 + 10.6 |
| One worker thread, after those four | 21.3 + 10.4 | 17.1 + 8.1 |

**The roofline of 5.9 ms per receive and 4.3 ms per copy is not reached.** The kept path costs 1.2 to 1.3 times the plain stream, or 6 ms per update, of which 4 are at the partner. Most of that is one more copy into HTTP/2's buffers, which are cold.
The plain stream was not built into the service. A copy lasts as long as its bank's upload, so it needs a connection per copy, and hundreds of flows on a thin link between sites delay every heartbeat by one turn of each, as [flow-control.md](flow-control.md) found.
The way that remains is one plain stream per pair of threads beside the calls, with blocks that name their transfer.

Larger frames were dropped: a frame is delivered whole, so they hide a slow sender's progress and delay the calls behind them.

Wrong guess: that framing was the gap. Wake-ups between threads cost as much, and they also explain why `cee9632`, which only read larger pieces, had shown nothing.

**A second look found no hot spot.** In a cluster of 200 banks with the real round's links, on four saturated Zen 3 cores, the threads for banks took 36 to 39 ms per update at both holders. Hashing, projection and AES were 12 of them,
the kernel 9, copies 5, and the remaining 11 were spread over the allocator, HTTP/2, the runtime and rustls, each with under 1.5. Two runs each, as a multiple of the first part:

| Coalescing of reads | All / arithmetic |
|---|--:|
| 128 KiB or 5 ms: **kept** | 3.11, 3.11 |
| 128 KiB or 20 ms | 2.93, 2.95 |
| 256 KiB or 20 ms | 2.98, 2.95 |
| The same between nodes too | 2.93, 3.00; in the second run a bank got no receipt, which was not examined |

That is 2 ms per update, for up to 15 ms more on every receipt and on the close. In the same cluster, the default time slice gave 20% fewer context switches than that of 0.1 ms, and 2% and 8% less CPU in two pairs of runs, which is within their noise.

**Mapping the memory.** In pages of 4 KiB it took 5.3 ms per body, once per process. In huge pages it takes 0.3 to 0.5 ms if the virtual machine's host has backed them, and 20 ms if not. So the first round of a process can show tens of milliseconds per update that no later round has, spent before the burst.

**Folds** copy a range that spans blocks into one buffer. All copies on a node's other threads, those of sums included, took 5.5 ms per update at 8 updates per second, so a sum over pieces was not built.

## 20,000,000 parameters

`workloads/spilled_bodies.toml` sends each of three ingest nodes 1.75 GB of bodies in 8 s, with simulated disks of 125 MiB/s. All processes shared four cores, which were the bottleneck, so the times are no service figures. Every bank was accepted. Each row is one run.

| Memory for bodies | Peak, MB | Spilled per node, MB | Dropped, of 40 | Turnaround, s |
|---|--:|--:|--:|--:|
| Default | 1,700-1,790 | 0 | 0 | 16.1 |
| 512 MiB | 537-540 | 475-579 | 19 | 13.8 |
| 512 MiB, beside another cluster on the same cores | 538 | 843-929 | 11-16 | 36.7 |

**Holding a round's bodies is not the limit; holding the unfolded ones can be.** At 3,000 banks, each of eight nodes gets 44 GB. Its disk needs 330 s for that and its memory takes 8 GB, so in a burst most folded bodies are dropped, and the round has no recount.
That is the alternative design, which drops the bodies after the check, entered only when it is needed. Memory must then hold what arrives between an upload and its logged fold. A fold of 55 MB starts every 5.5 s, so that is about 11 s by estimate, and 8 GB allow 700 MB/s per node.

In the third row the folds fell behind, needed bodies filled the memory, and uploads ran at the rate of the spills. That was **30 to 35 MB/s, a quarter of the disk**, probably because each write of one block waits for a core, three times in the simulator.
A write now has four blocks, so a sync of the log can wait 8 ms instead of 2. A partial body first collects four, since a transfer at the limit otherwise never has more than one in memory.
Spilling 24 whole bodies to a real, uncapped disk, in three alternating runs:

| Blocks per write | Idle cores, MB/s | Beside three spinning threads per core |
|--:|--:|--:|
| 1 | 860, 879, 936 | 387, 451, 416 |
| 4 | 1,353, 1,607, 2,164 | 829, 547, 128 |

The workload above was not run again, and no capped disk was measured.

## The real round

With [checked folds](checked-folds.md) and the changes to [flow control](flow-control.md), `bad_day.toml` on eight machines had a turnaround of 4.3 and 6.0 s in the round that lost a site, in two runs at `ce87074b`. The store's gain was not measured alone there.
Each of four coordinators synced 0.6 GB of folds per round, against about 40 GB in all before. `receipt_synced_bytes_total` counts those bytes.
