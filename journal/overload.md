# Overload

## Problem

With 30,000 banks and a limit of 20,000 open files, a run on a busy machine refused 148 honest banks as `body_missing`, and a coordinator exited.
It reproduced on 20 cores: hedged connections had used every descriptor, so coordinators could neither accept banks nor write a blob.

With that fixed, offering 10,000 updates/s still collapsed the rate to 700-2,800/s on machine A of [release-figures.md](release-figures.md), where 5,000/s offered gave
4,533/s. Each cause hid the next.

| Cause | How it showed | Change | Its own effect (one run each) |
|---|---|---|---|
| Banks' connections were not limited | `EMFILE` in the logs | A table of connections, with eviction | No later overload on B had a `body_missing` |
| All simulated banks had one source address. Past 14,000 connections to one port, `connect` scans for a free one | 19 of 32 cores in `__inet_hash_connect` | One loopback address per simulated bank | `connect` fell to 0.9 cores; the collapse stayed |
| A client made an unused P-384 key share | A quarter of its handshake code | Two key exchange groups | Not timed |
| Hedges' handshakes ran on the threads of connected banks, whose calls then got slower and were hedged | 7 cores in the banks' runtime, 0.3 in verifiers | Handshakes on their own threads, at niceness 5 | A still collapsed |
| Every slow call was hedged to every coordinator, also when the bank's own process was slow | | Hedge to a majority, count the delay in steps, extend it after a slow answer | 20 cores of B: 3,678 to 4,547/s. All of B no longer collapsed; A gave 711-1,311/s (three runs) |
| Two thirds of the banks held a second connection from the first model download, so the table was full. Evicting the **oldest** idle connection then closed the first connection of a bank that was about to send | 13,000 evictions for 9,000 banks | Evict the newest idle connection | 8 cores of B: 1,483 to 1,742/s, and 14,773 to 2,504 evictions |
| The same | 15,000 connections even with hedging off | Read a small model from the connected coordinator | 2,126/s and no eviction, against 1,913/s with hedging off. A: 2,870, 4,063 and 4,716/s with both |

Wrong guess: that hedges alone were the load. With the last two rows, longer hedge delays (1 s for polls, 0.4 s for headers) gained nothing.

The extension of the hedge delay first applied to every step and reached 3 s, which could outlast the body window (`promise-recheck.md`). It now
applies once before a majority is called, and is 2 s at most.

## No gain

| Variant, 16,000 banks at 10,000/s on B | Updates/s |
|---|--:|
| None | 5,436 |
| Leases of 128 instead of 64, and 256 upload grants instead of 128 | 4,959 |

## On 27 machines

Three coordinators, 8 ingest nodes, 4 verifiers and 12 machines of banks, with 8 cores each, at 12,000/s offered. All 30,000 banks were accepted in each
of five rounds.

| Variant | Updates/s |
|---|--:|
| None | 3,170; 3,079; 3,320 |
| 2,048 instead of 512 commands per AppendEntries, 16 instead of 8 batches of mask claims, with tracing | 2,711; 3,247 |

Wrong guess: that the replication window was the limit. Those machines' network runs through tunnels on their own cores. The coordinators used 4 to 7
of their 8 cores, tunnels included, the host took up to 5 cores from the leader, and 2% of the segments were retransmitted. Dedicated ingest
nodes also cost each bank a handshake and two more calls. The trial says nothing about a real network.

## Faults on separate machines

Commit b512f21 ran 8 rounds of 3,000 banks against three coordinators on their own machines, with one fault in each: power loss on each coordinator, on all
three at once (twice), a pause, a partition and a one-way partition. All 2,940 honest banks and no cheater were in every aggregate, with no violation.
The slowest receipt took 2.1 s with a majority up, and 5.1 s otherwise.
