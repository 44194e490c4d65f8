# Slow nodes

## Problem

A node that was alive but slow cost more than a dead one. The goal is its death plus 1 s, in receipt p99 and in turnaround, for each pair in `workloads/slow_nodes/`.

## First design

A copy that lags by 400 ms is replaced at once, slow nodes leave the placement even without a spare, every node measures the coordinators' delays, and a slow leader
transfers its leadership. One run each on idle 8-core machines, as receipt p99 and turnaround in seconds; these changes were not timed apart:

| Case | Before | First design |
|---|---|---|
| The dead twins | | 0.7, 1.1 to 1.2 |
| `follower_site` | 3.4, 2.2 | 1.8, 2.2 |
| `disk` | 5.2, 4.3 | 1.7, 1.5 |
| `ingest_nodes` | 5.3, 1.6 | 3.4, 1.4 |
| `leader_site_40` | 3.1, 4.9 | 1.1, 4.8 |
| `leader_site_2` | 31.7, 23.5 | 29, 22.6 |

The runs below used one shared 32-core machine at a load average of 200 to 700, and the same workloads with 24 banks in 4 s. They show causes, and their times are no measure of the goal. Three runs at full size
were invalid, since the banks could not prove in time.

## The leader on 2 Mbit/s

The first guess was that the transfer failed. The trace had no transfer at all. The commitments of the burst filled the leader's link, its lease expired, and it refused every heartbeat, its own too.
The handover ran on each new view, and no view came. Meanwhile the backlog of appends kept renewing the followers' leases, so no new leader came for 8 s.

| Option | Result |
|---|---|
| Raft's transfer, on a timer | Not run. The successor must first receive the leader's whole log, and the request queues behind it. When the transfer expires, openraft has the old leader start an election, with the longest log |
| The leader falls silent | Not built. The bytes in its socket buffers would renew the leases for seconds |
| Hand over when commits are late | Not built. Slow disks of the followers, or a saturated service, look the same |
| **The leader resigns on separate connections, and the followers refuse its messages** | Receipt p99 fell from 17.1 to 5.7 s, and turnaround from 14.7 to 4.9 s, at twice the load. It resigned 1.8 s after the first header, and its successor led 0.7 s later |

With that came two changes to the detection, which were not timed apart. A coordinator's own polls now count, since they queue behind its appends. And any node's upload ends the quiet interval of all
nodes, because a leader without bodies polled only every 2 s until 5 s before the deadline.

Against false positives, a leader resigns only if a majority is up and four times as fast, and a late answer is measured again after 300 ms even in a quiet cluster.

## The verifiers of a slow site

After that election, the two slowest receipts waited 2.7 s between their two verdicts: the length of a lease, which the throttled site's verifier had probably taken. In `follower_site`, the site that
had lost its bodies counted as one with spare verifiers, and was dealt the proofs of a healthy holder. Such a site is now left out of that pairing, and waits 0.7 s before it takes a lease.

## Two slow ingest nodes

The slowest receipt, 4.0 s, took as long as the whole body needs at the throttled rate. Only a lagging copy shows that a node is slow, and the two were neighbors in the ring, so the second probably got copies
only from the first, at a rate that it could follow. A node now prefers a partner that has an upload and that it has not measured. A transfer only for measuring would find such a node before
the burst, at the cost of steady traffic between sites; that was not built.

## What is left

- A slow coordinator still extends the deadline by 1 to 2 s, and one that has been dead for 3 s does not. Banks of this release would not need that, since they send a late header to all coordinators, but those of 0.2 do.
- A leader on 40 Mbit/s answers its polls in time until a fold or a model fills its link. In one run it resigned only 7 s after the deadline.
- The first bodies of a burst pay for the detection: about 1 s for a holder, and 2.5 s for the leader.
