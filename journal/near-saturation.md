# The real round on eight machines

## Problem

On eight 4-core machines, two per site, the real round turned around in 31 to 45 s, against a target of 4.5 s. The guess was a lack of CPU: 32 cores for 80 bodies per second.

That guess was wrong, and the figure behind it too. Most of those runs had ingest nodes on four of the machines only; with one on each, release 0.2 takes 5.3 to 9.2 s instead of 102. And the builds had been incremental and without link-time optimization, which left `zeroize` and the `aes` crate's array functions as calls.
With the release build and an ingest node on each machine, two runs took 16.0 and 11.2 s. A profile of one site's two machines, scaled to the whole service, gave in ms per update:

| Work | ms |
|---|--:|
| Ingest nodes, two copies | 71 |
| Coordinators | 57 |
| Verifiers | 20 |
| The machines' network tunnels, and their kernel workers | 69 |
| Idle | 127 |

So a third of the CPU was idle. In both runs, receipts kept up for the first 14 s of the burst, at a median of 1 s. The bodies that each node stored show what followed in the second:

| Seconds before the deadline | 22 | 20 | 18 | 16 | 14 | 12 | 10 | 8 | 6 |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| The node that fell behind first | 35 | 38 | 21 | 0 | 0 | 0 | 0 | 0 | 0 |
| The node that fell behind next | 42 | 38 | 45 | 52 | 38 | 44 | 38 | 16 | 5 |

A node beside a coordinator was 400 ms behind for a moment, and was [left out as slow](slow-nodes.md) for 30 s. The other seven took its share and its unfinished uploads, until the next
one fell behind. In the first run, banks sent 1.29 times their bodies.

## Options

| Option | Result |
|---|---|
| Leave a node out only if it stores less than half the median, or under 30 MB/s | Chosen. One run, with the first three changes below: 4.79 s, a receipt p99 of 2.66 s, and no node left out. [Later runs](real-round-runs.md) took 4.5 to 5.4 s |
| Leave none out while the median node is busy | Not built. A throttled node would stay in use during every real burst |
| Judge by a node's peak rate in the last 30 s | Not built. A node that has just been throttled has a high peak |
| Assign banks by load instead of by id | Not built. Banks could no longer connect in advance, and copies already go to the partner with the fewest |

The floor on those machines was 3.84 s, with an upload p99 of 2.16 s. Plain TCP alone used 30 to 45% of their CPU. The 30 MB/s are a choice: a node of the real round stores 77 to 116 MB/s,
and the throttled nodes of `workloads/slow_nodes/` far less. A node that lies about its rate stays in use, as does one that takes copies quickly and uploads slowly.

## Other changes in the same runs

| Change | Its own effect |
|---|---|
| Link tests skip the sum of high halves when 1,024 products fit 64 bits, which holds up to 27 bits | From 8 to 5 vector operations per 16 products. The function had 10.4 ms per update; not timed alone |
| Masks are added every 100 ms instead of 20 ms, and at once after the deadline | Fewer passes over 24 MB of sums. The additions had 2.2 ms per update; not timed alone |
| Storing the list of participants delays the signature, not the unmasking | From a majority on the seal to unmasking: 0.2 s and more before, 11 to 15 ms after. Starting it with the unmasking (`e335c82`) left 0.2 s before the signature, so it now starts before the last fold |
| The blocks that arrive during one write share the next, up to 2 MiB | On one machine, in one profile each of 160 bodies in 2.7 s: disk writes 4.8 to 2.5 ms per update, futexes 7.4 to 4.4, all CPU of the burst 118 to 100 |
| A bank is silent after 1 s and its time to reconnect, instead of 3 s | The wait for dead uploads ended 1.8 s after the deadline instead of 2.7 s, in one traced run each, on twenty and on eight machines |

The last one is a trade-off. An outage that outlasts the deadline by more than the promised wait used to be survived if it was under 3 s, and now if it is under 2 s and four round trips.
A bank that is up polls the coordinators while it is stalled, so the failure of a node does not count against it.

Considered and dropped: a low-water mark on the sockets of bulk transfers, with a timer for the tail. It might save 7 ms per update on fast links, nothing on the links of most banks,
and would delay the end of every large message.
