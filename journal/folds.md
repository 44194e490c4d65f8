# Folds

"Cluster" is 3,000 banks with 2,000,000 parameters (bodies of 7.5 MB), 12 ingest nodes and 4 coordinators on separate machines of 4
cores. Each figure is one run.

## Problem

In `cf1131c` only a body's first holder kept a running sum. When the leader's site was killed 3 s before the deadline, the other holders
read all of its bodies again while the leader had them copied, and the round was published after 30 s. The leader also received one sum
from every node, and the loss of `f + 1` ingest nodes voided every receipt of the round.

## Options

| Option | Work after a site's loss | Cost |
|---|---|---|
| Every holder keeps a running sum per set of partners | None | Every copy is added, not one. A sum per set stays in memory, 256 MB each at 2^26. Receipts still depend on ingest nodes, so durable folds are needed as well, and every running sum must be cut at each fold's boundary |
| **Durable folds only, with no state on holders** | The bodies since the last fold | One read of each body, as before, and one reduction per fold |

Only the second was built, so the first has no measurement. Once folds exist, running sums could save only the read of one increment:

| Cluster | Bodies | Time of the fold |
|---|--:|--:|
| The burst, every 2 s, on a LAN | 170 to 210 | 0.29 to 0.71 s |
| The last fold, on a LAN | 30 | 0.20 s |
| The last fold, sites 20 ms apart | 1 | 0.23 to 0.26 s |
| The new leader's first fold after the site's loss, with one attempt that failed after 0.05 s | 151 | 0.57 s |

That fold ended 1.5 s before the deadline entry, so it was not on the critical path. Repair was deleted: a folded body needs no copy,
and a verifier can decide from one.

A fold covers a prefix of the acceptances, so the log needs only a count and a hash. One unreachable body then blocks the later ones, but
a round with a lost receipt is aborted anyway.

For the reduction, a star makes one node receive a sum from every holder, and a tree adds a hop per level. A reduce-scatter has two hops at any
size, uses many TCP connections at once, and lets every coordinator pull the result, so replication needs no further step.

## Result

| Cluster, from the deadline | Published | Turnaround |
|---|--:|--:|
| Banks 80 ms away; the leader, 4 ingest nodes and a verifier killed. `cf1131c` | 30 s | 44 s |
| The same, now | 3.3 s | 7.0 s |
| Its next round (`cf1131c`: 20.7 s) | 0.9 s | 4.8 s |
| Site lost, `wide_area_site_loss.toml` | 8.2 s | 12.2 s |
| Its next round | 5.1 s | 9.4 s |

The new runs also have the streamed uploads and the new delivery, so they do not show the gain of folds alone. Of the 8.2 s, the slowest upload took
5.4 s, a needless wait for silent banks 1.7 s ([closing.md](closing.md), since removed), and the mask sums, audit and certificate 1.1 s.

With 3,000 updates of 4,096 parameters, a fold takes 4 to 19 ms on one shared machine, and the round is published 0.08 s after its deadline.

## What remains

Bodies are read with direct I/O in checked blocks of 256 KiB, so a range of 600 KB reads about 1.4 times its length. Longer ranges would
save part of that, at the cost of more traffic per reducer; the last fold has too few bodies for it to matter.
