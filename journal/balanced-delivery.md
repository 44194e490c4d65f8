# Balancing the delivery

## Problem

On eight machines, 99% of the banks held the model 1.9 to 2.4 s after the certificate, although the step has 1 MB. The suspects were round trips, windows and the banks' decoding.

Grouping the banks of one round by their serving node ruled those out. Banks behind the slowest links were about as fast as the others. Two of the three ingest nodes without a coordinator on their machine finished after 0.95 s,
and the nodes beside a coordinator after 1.6 to 3.6 s. **The limit is the sender's machine**, at 200 to 600 MB/s through its tunnel, so the machine with the largest share sets the time.

## Changes

| Change | Largest share of a machine, of 3,000 banks | |
|---|--:|--:|
| | No loss | After the loss of a site |
| Before: equal shares per node, but for the leader | 545 | About 750 |
| A coordinator on the host of an ingest node serves only as a spare | 375 | 625 |
| The first source is `(rank + rank / n) % n`, not `rank % n` | 375 | 501 |

The second change matters only once the first has made the node counts even. Only the banks of a lost node move, and with the plain remainder those of nodes 0 and 4 of 8 all moved to three nodes of 6.
Ten layouts had a largest share of up to 1.75 times the mean with the remainder, and of up to 1.02 now.

Each row is one round of `bad_day.toml`, in seconds after the certificate. The runs did not alternate, and their hosts were unequally busy.

| Build | Machines | Half of the banks | 99% |
|---|--:|--:|--:|
| Before, two rounds | 6 | 1.45, 1.70 | 3.02, 2.36 |
| Both changes | 8 | 0.98 | 1.35; 1.08 without the slowest machine |
| Both changes, first round | 6 | 1.15 | 1.32 |
| The same, second round | 6 | 0.71 | 2.22; about 1.0 without two bank machines, which lost 5 of their 8 cores to their hosts |

## The first round's ramp

The last two rows differ because a node [keeps its rate limit](delivery-pacing.md). In the first round it rose from 250 to 450 MB/s in a second, which suited a delivery of 5 MB per bank.
Until the first overload, the limit now also follows the latest sample, if that has no heavy loss. In a fluid model with 490 MB per node and acknowledgements 150 ms late:

| Link, MB/s | Bytes alone, s | Before, s; loss | After, s; loss |
|--:|--:|--:|--:|
| 200 | 2.45 | 2.50; 12% | 2.50; 12% |
| 300 | 1.63 | 1.76; 7% | 1.70; 11% |
| 550 | 0.89 | 1.39; 0 | 1.09; 14% |
| 1,250 | 0.39 | 1.39; 0 | 0.94; 0 |

## Failed: earlier probes

Machines differ by a factor of two, and a bank probes another node only if its stream will take over 2 s. The simulator ran 200 banks with a step of 0.5 MB on eight throttled nodes. Cells are the seconds until 99% held the model.

| A bank probes | Six nodes of 115 Mbit/s and two of 50 | All of 75 Mbit/s |
|---|--:|--:|
| If it will take 2 s in all, and 0.6 s more: **kept** | 1.92, 1.91 | 1.71 |
| If it will take 0.4 s more | 2.08, 1.86 | |
| The same, first at the node of its upload, which needs no handshake | 1.97, 2.19 | |
| The same with 0.3 s, and again 100 ms after a declined probe | 2.08, 2.11 | 2.15, with 20% more bytes |

In the last row, 60% of the slow nodes' banks finished after 1.1 s, but the others as late as before, so the 99th percentile gains nothing. Shares by each node's learned limit remain unbuilt.
