# One failure detector

## Problem

Four mechanisms judged a node: three stages of silence, a median of the coordinators' poll delays, a blame of late copies that every node repeated from raw delays in the view, and each holder's own test for an outlier among its partners.
Their results were ten flags, whose meanings overlapped: `is_drained` had four causes, and `is_slow` three. In the [overload simulation](flow-control.md#the-simulation), a site at 3% cost 7.0 s against 1.0 s dead, and overloaded CPUs moved bodies onto coordinators.

## Design

`detector::assess_nodes` maps observations to a health for voting, storing and serving, and to the placement. A table gives each cause its effect. One function blames late paths, for polls and for transfers alike.
A copy moves only when the view has ejected its partner, so the holders have no detector of their own. The simulation runs all of it, and now the test transfers too.

## What tells slow from busy

Each row adds to the one above. Cells are from sweeps of the simulation: a site at 1% to 80% of its rate with three seeds, and uniform overloads of 1.25 to 10 times with two.

| Rule for storing | Slow site | Uniform overload |
|---|---|---|
| Late copies and test transfers, unless most nodes are saturated and the node has half of their capacity | Within 2 s of dead when lightly loaded, but up to 19.2 s against 12.3 s in an overload: the other copies were late too, so the slow node kept returning | With three ingest nodes, **up to 345 honest banks refused** |
| Late copies lower the sender's admission limit; once most nodes are saturated, only capacities count | Up to 17.3 s against 13.6 s | No refusal. But a capacity that was measured while the rate was still rising kept a healthy node out for 30 s: efficiency 0.68 |
| No capacities. A late copy counts only while its receiver takes under half of what its sender does, judged at that moment by the sender | At most 1.6 s above dead in all 264 runs | 0.77 to 0.94 |
| A third instead of half, since a sender whose own link was full looked slow; only an ended test is a reference (below); and the new folds | At most 1.5 s above dead, except at 45 to 60% in an overload: up to 2.2 s | 0.84 to 0.95; one of 24 runs put a copy on a coordinator |

**The refusals** came from admission, not from the detector. Copies share four connections per partner, and uploads have one each, so uploads finished first and waited for their copies. Few flows meant a short queue, the limit doubled, and in the end
every upload was admitted and the copies were 22 s behind. The simulation then reported no backlog, which a real node does for an upload that waits for its copy; it does so now.

**A regression on thin links**, which the sweeps missed and `thin_links.toml` found: all eight honest banks were refused. A test in progress counted with the delay that it had so far. So the first tests to be late stood out against those that had just begun,
each ejection changed the ring and began new tests, and the banks sent six times their bodies. A test in progress is now only a lower bound, reported once the node has one that has ended, and a test that is cut short is extrapolated. In the simulation, the bytes sent on
6 Mbit/s fell from 1.5 to 2.2 bodies to 1.1 to 1.4. Nodes were then still ejected as unreadable, because the first fold was overdue. With the median transfer delay in its hedge, no body reaches a coordinator, and the turnaround fell from 55 to 77 s to 42 to 52 s.
On real processes the ejections returned 42 s after the deadline, probably because the tests expired at an idle node first, which lowered the median. They now expire together, and the next run had no such ejection.

**Wrong guesses.**

- That a delay can be compared across nodes at any load. It is load divided by capacity, and at the start of a burst the most loaded node is late first. Only rates compare.
- That evidence can be judged later. An ejected node's rate falls to zero, which confirms any ejection. So the sender judges a sample when it takes it.
- That timely copies clear a node. They follow a bank's upload, which may be slower than the link. Only a test transfer does.

**Not built: a ring weighted by capacity.** Banks learn their node long before the burst, so weights would need a redirection of waiting uploads. Copies are half of a node's load and already go to the partner with the fewest, which lets a node do
its share at 80%: 9.7 to 10.8 s against 13.8 s dead. At 30% and below it is ejected, and costs what its death does. Between them it keeps too many uploads, which weights would fix.

## A leader that leading makes slow

With 5,000 banks on two cores, the leader answered late, resigned, and so did each successor after 5 s. A leader cannot tell its own work from a noisy neighbor or a thin link, and followers behind a thin leader look overloaded too. So the first resignation stays,
and is the experiment: a successor that answers late as well stays for 60 s. An overload of the coordinators' CPUs can therefore still cause one election.

## Timeouts

| Timeout | Before | Now |
|---|---|---|
| Suspect, down, lost; a heartbeat; a poll | Fixed | Plus twice the median poll delay of the cluster. A delay per node would keep one slow node up for longer, and cost more than its death |
| A connection's keepalive | Followed the handshake's round trip | Also follows pings that are answered late. No test or run isolates its effect |
| An upload's wait for the log | 5 s | Five thirds of the leader's measured commit timeout |

## Measurements

Development builds on four cores that also ran other work, with default settings. Each figure is one run, so only large differences count. The later runs also have bodies in memory and the pipelined folds, whose gains were not separated from these.

| Workload | Turnaround, s | Result |
|---|--:|---|
| One of three sites on 8 Mbit/s, 12 banks, 4,000,000 parameters; that site dead | 1.9; 0.8 | Within 2 s |
| `slow_nodes/follower_site.toml` with 24 banks; its dead twin | 2.9; 0.7 | 2.2 s more, of which 1.6 s follow the publication |
| A follower that pauses for 0.4 s in every 1.5 s, 300 banks | 1.9, 3.0 | Most of it is the extension of the deadline. Before the fixes for thin links |
| `site_lost_and_slow_disk.toml` | 59, 55 | No violation, and no gain: every commit takes 4 s. Before the same fixes |
| `simulate --random 21`, with bodies on disk; in memory | 80, 50; 17, 13 | The first had an election of 29 s, and exceeded the limit on stalls. The second passes |
| `thin_links.toml`: the first detector; ended tests only; tests that expire together | Aborted; 231; 135 | The last has every bank, one leader and 1.8 times the bodies' bytes, but a stall of 62 s against a limit of 46 s |

## What is left

- On thin links, banks still leave paths that are as slow as all others, and a coordinator can get a body. The fold and the audit then take 45 s and 26 s. Nothing gives Raft or folds priority over bulk bytes on a link.
- A slow site's share of the delivery is the likely cause of the 1.6 s above. That was not traced.
- The detector did not shorten the source: the table of causes and the rules for tests take as much as the flags did.
