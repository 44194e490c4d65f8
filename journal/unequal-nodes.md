# Nodes of unequal speed

## Problem

On [machines that lost up to half of their cores](bad-day-runs.md#the-second-question), the real round took 19 and 29 s. Placement had two states for a node: a full share, or none. A node at half speed suits neither.

## Options

The figures are turnarounds in the overload simulation, in seconds. The burst is 1.25 times what healthy nodes can take, and one of four sites has the given share of the resource. The simulation is deterministic but chaotic:
an unrelated change of a tie moves a cell by up to 3 s.

| Design | CPU, 4 nodes: 0.5, 0.7 | CPU, 8 nodes: 0.1, 0.5, 0.7 | Links, 8 nodes: 0.3, 0.5, 0.7 |
|---|---|---|---|
| Before | 18.1, 12.1 | 20.4, 21.1, 16.6 | 16.9, 17.4, 13.2 |
| **Referrals** | 15.6, 10.0 | 20.5, 23.9, 12.7 | 16.8, 16.3, 9.9 |
| And no ejection for a delay below the others' queueing time | 12.5, 10.0 | 40.0, 23.9, 12.7 | 19.9, 16.8, 9.9 |
| Instead, none while the node has half the usual rate and another site has a queue | 16.2, 10.0 | 20.5, 23.9, 12.7 | 16.8, 16.3, 9.9 |
| That, and copies that avoid lagging partners | 18.4, 9.7 | -, 17.7, 19.4 | 18.3, 14.4, 10.4 |

- **Referrals** are work stealing: a node with a standing queue names one without. The bank asks that node before it leaves, so a wrong or hostile referral costs nothing. Weights in the placement were rejected, since banks
  learn their nodes a minute before the burst.
- Keeping a very slow node is worse than ejecting it, however long the queues are, because every fold waits for it. That was a wrong guess.
- The last two rows gained nothing beyond the noise, and were dropped. A node at half speed still gets a nearly full share of the copies, and then brings no gain over a dead one.

## Distant sites

`distant_sites.toml` had a receipt p99 of 5.1 s on 32 idle cores, with a median of 2.0 s. A node reports a commit time of zero until it has measured two commits, and that became the baseline. The ordinary 430 ms then
counted as a queue, and the limit shrank to 2 before it took a new baseline. A missing measurement is now ignored. A unit test shows that the limit grows; the workload has not been timed again.

## Paired sites

A fold moves one sum to each coordinator for each pair of sites with common bodies. Copies now prefer one other site, so four sites have two pairs instead of six. With three sites nothing changes.
On the machines a fold then took 0.11 s instead of 0.55 s before the burst, on quieter hosts.

A site that sends one sum for all its pairs cannot be checked by hashes. A linear fingerprint could check it, but a site that is both a sender and a checker knows the key.

## Cascades of ejections

The pairs made a simulated case fail that had passed by luck, and it showed the cascade of the machines: an ejection changes the ring, nodes test the new paths at once, the tests slow each other, and each is scaled up to a body.
The round took 25.4 s instead of 1.6 s.

Slowness at several sites is more likely a common load. So a node then counts as slow only from 2 s on, which is what the promise allows a slow node to cost.

## Machines that are shared with a coordinator

With a site lost, the leader's machine had no idle core for the whole burst, and the three verifiers' machines had about 0.9 each. Every ingest node got the same share of the copies: they are as slow as their banks, so
the number in progress is equal until a partner lags, and by then its folds take seconds.

Each node now reports the idle time of its cores from `/proc/stat`, which also sees stolen time and other processes. A holder divides its copies to a partner by that. Banks are not steered, for the reason above.
Nor is a node's machine derived from its address, which would miss pods and busy hosts.

The table has turnarounds in the overload simulation, in seconds, as the median and the worst of eight seeds. In the first two columns a site is lost, and a coordinator takes 70% or 80% of its machine. In the last, four equal
nodes get ten times what their CPUs can take, so nothing can be gained. Rows with a star have five seeds.

| Idle cores that count | 70% | 80% | Equal nodes |
|---|--:|--:|--:|
| None | 3.5; 9.2 | 5.9; 55.1 | 27.1; 27.6 |
| 0.2 to 2 \* | 1.9; 2.5 | 2.9; 5.6 | 30.0; 41.2, with the alarm `round_stalled` |
| The same, and a quarter of all copies is added to each count \* | 1.3; 1.5 | 4.0; 9.3 | 27.8; 39.5, with the alarm `round_stalled` |
| 0.5 to 2 \* | 2.1; 2.2 | 4.9; 43.9 | 27.2; 27.5 |
| 0.2 to 0.8 | 2.0; 3.2 | 4.2; 5.4 | 27.5; 28.6 |
| **That, and a lag counts below a fifth of the holder's rate instead of a third** | 1.6; 2.0 | 3.9; 8.1 | 27.5; 28.6 |

- A ratio of ten between the weights is unstable when all nodes are saturated. The existing test of overloaded CPUs found that in the third row.
- A node that is spared receives about half as much as its partners, and the detector took a third for a sign of slowness. With the old threshold it ejected such nodes.
- Squared weights gained nothing in one seed.
- A node with idle cores now holds more bodies, so each maps 1.5 instead of 1.33 times its share in advance.
- **Keeping pairs of sites until a lag of 0.4 s instead of 0.1 s was tried and dropped.** Of 65 simulated cases, those on overloaded links took 1.5 to 2.4 s longer, and the folds' traffic fell by a tenth at most in most of the others.
