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

## On idle machines

Each run had its own virtual machine with 8 cores. Cells are receipt p99 and turnaround in seconds: one run for the designs above, and the range of three for the others. The dead twins of the leader's two cases differ only in their seed, so one serves for both.

| Case | The designs above | Now | Dead | Within 1 s |
|---|---|---|---|---|
| `disk` | 1.90, 1.05 | 1.24-1.32, 0.68-0.79 | 0.65-0.79, 0.55-0.66 | Yes |
| `ingest_nodes` | 3.77, 1.58 | 1.63-1.67, 1.12-1.19 | 0.77-0.78, 0.66-0.75 | Yes |
| `leader_site_40` | 1.20, 1.85 | 1.21-1.38, 1.58-1.74 | 0.79-0.81, 1.47-1.69 | Yes |
| `follower_site` | 2.13, 1.61 | 1.57, 1.73-2.38 | 0.73-0.84, 0.62-0.72 | The receipts only |
| `leader_site_2` | 3.15, 3.17 | 1.57-1.77, 2.39-3.34 | The same | The receipts, and one turnaround |

No run raised `bodies_lost`. The only elections were those of `leader_site_2` and of a dead leader. The changes were mostly timed together, but each addresses another case:

| Cause | Change | Effect |
|---|---|---|
| A thin link showed only once a fast node copied to it | Test transfers to two partners when the burst begins. They replace the preference for unmeasured partners | p99 of `ingest_nodes` 3.77 to 1.75 s; of `follower_site` 2.13 to 1.65 s |
| With two slow neighbors, their common partner would be late for two senders, and be blamed | Late transfers are blamed on the node that has the most | Found on paper |
| A node noticed that it was left out at an upload's next status | It reacts to the view | About 0.1 s in both cases |
| A slow disk showed only after 750 ms of a body's sync | A coordinator reports slow syncs of its log, which ticks cause before the burst | p99 of `disk` 1.90 to 1.48 s |
| Banks polled a deposed leader, whose log lagged, and its slow answer had raised their hedge delay | A slow coordinator ends polls | p99 of `leader_site_2` 3.15 to 1.65 s |
| With three coordinators, the view that calls one slow waited seconds on its own link | It also ends a receipt's poll when no majority answers its own | p99 of `thin_site` 4.47 to 4.07-4.12 s |
| Banks downloaded from the coordinator of the slow site | It is a spare source | Worst turnaround of `follower_site` 3.01 to 2.38 s; the best rose from 1.53 to 1.73 s |

Periodic test transfers would find a thin link before the first bank does. They were not built: every 3 s, sixteen nodes would send 500 Mbit/s between the sites.

## What is left

- A coordinator that has been slow for 3 s no longer extends the deadline. But the former leader on 2 Mbit/s still extended it in two runs of three. Probably only its connection from the new leader is full, and the median of the sites hides that.
- In `follower_site`, publication often takes 0.85 s instead of 0.3 s. The site's coordinator is not known to be slow, and is probably asked for a mask sum. Marking a whole site for one slow ingest node would depose healthy leaders.
- The first bodies of a burst pay about 0.8 s for the detection.
