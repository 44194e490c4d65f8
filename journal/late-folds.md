# Late folds: no upload, and one rival

## Problem

On links that carry under half of the burst, release 0.5 collapsed. A fold that ran for 3 s made its holders unreadable, so their banks uploaded again and the nodes left the ring. Each overdue fold was also replaced, and the coordinators ran up to twelve of them on one link.

## The simulation

The overload simulation could not show this: a bank never uploaded again after `Stored`, and a fold stopped when the leader dropped it. With those two added, and with rates for the coordinators' links, it shows both loops at about their real depth. The times are from the deadline to the seal.

| Scenario in `tests/overload/limits.rs` | 0.5: seconds, repeated uploads, folds' bytes per logged byte, rivals | Now |
|---|---|---|
| `thin_coordinator_links.toml` | 120, 82, 1.60, 2; 162 copies on coordinators | 33, 0, 1.00, 0 |
| `large_sums_on_thin_links.toml` | 89, 103, 7.90, 11 | 8, 0, 1.00, 0 |
| 3,000 banks on eight links of 400 Mbit/s | 71, 0, 1.07, 1 | 70, 0, 1.00, 0 |

The last row does **not** collapse under the rules of 0.5, although real machines did. The simulation still lacks claims, leases, windows of ranges and a late leader, so that row is no evidence for the real round.

## Decisions

| Question | Choice | Rejected, and why |
|---|---|---|
| When is a late fold overdue? | The leader decides from all replies: one site keeps a majority waiting, or nothing arrives for 16 hedge delays | Each coordinator deciding alone, as before: one whose site is in the pair takes all bytes from that site, and blames it for its own link. Naming nobody while bytes arrive: a node that trickles would never be replaced |
| What makes a holder unreadable? | A failed direct read: the leader's probe of one byte, or an adder's read after the holder was late or failed | The age of the fold, as before. The probe alone: a lying holder answers just that. The adders' reads alone, which was built: they find one holder at a time, and three that dropped all calls took 80 to 105 s. Failed reads at two sites, which was built: a holder that serves one of the two readers is never marked, and with three hung holders the fault test had no upload after 120 s |
| When is a node that has failed used again? | After some fold has succeeded, or if no other can add | After its avoidance of 1.5 s: each call to a hung node took 6 to 10 s to fail, so three of them took turns, and no direct read ran |
| How many folds run beside an overdue one? | One, whose hedge delay doubles with each replacement | None: a hung adder deadlocks. A fixed delay: a slow rival of a hung fold never ends |
| How does a coordinator learn what to cancel? | Each request lists the nonces that were given up | A list of the wanted ones: an old poll that arrives late would cancel a new job. Cancelling every job without a base once a fold is logged, which was built: it also cancels recounts |
| Does a node that holds a logged body copy it again? | Yes, as before | Answering `Stored`: a bank is now asked only if that node cannot be read, and then the copy is the repair, at no cost to the bank |

A rival keeps all of its reads after the deadline. A smaller one would win sooner and discard a nearly finished fold, with most of the reads still to do.

## Measurements

Seconds from the deadline to the publication, on two cores of a busy machine. 0.5 is a release build whose cores also compiled, and the new code a development build.

| Workload | 0.5 | The first version | The final one, on a machine with a load of twice its cores |
|---|---|---|---|
| `thin_coordinator_links.toml` | 82, 160, 195 (13 banks were late) | 47; the banks sent 582 MB | Two invalid runs, in which 59 and 36 banks were late. The checker blamed the service for one of the 59 |
| `large_sums_on_thin_links.toml` | 60, 69, 113 | 31; 124 MB | 37, 40; 124 MB |
| `slow_nodes/site_of_six.toml`: turnaround, on five cores of the eight that it needs | 71 to over 160, on another machine | 11.7, 3.4; with the site dead, 2.3 | 7.0 |

The real round was not run again. With 600 banks of 500,000 parameters, eight ingest nodes of 40 Mbit/s and coordinators of 20, one run was published after 46 s, where the bodies need 27 s. The banks sent 872 MB for about 840.
Its leader resigned once and an ingest node was marked as slow, although nothing had failed.

## Costs

Two sites that hang at once are now found after 16 hedge delays, at least 8 s, instead of one. If their direct reads hang too, it takes another 10 to 14 s before the banks are asked again. If a firewall drops the packets from the coordinators to eight ingest nodes, a round of 15 s is published after 44 s. That took 16 s in 0.5, and 385 s before the probes, as a tester (a model) found. A reducer keeps up to 64 MiB of ranges for 30 s instead of 3 s.
