# The real round on short links

## The question

With links of 500 Mbit/s, 1 Gbit/s and a silent site, or 300 Mbit/s between sites, release 0.5 took 2.5 to 20 times the time of its bytes, while links were idle.
Which limit keeps them idle, now that late folds repeat no work? Eight cores cannot run 3,000 banks of 2,000,000 parameters, and a smaller model changes the folds' share of the links. One machine of 32 cores can.

## Method

```sh
unshare --net --mount benches/service/shaped_round.py workloads/shaped_round.toml OUTPUT --site-mbit-s 300
benches/service/time_table.py OUTPUT/*/
```

Eight network namespaces have three AMD EPYC cores each, and the banks the other eight cores. Links are token buckets with 100 ms of queue, and sites are 20 ms apart. Each run is a first round, so the banks also download 24 GB of model,
and their cores are saturated until about 25 s before the deadline. Every published round had all 2,970 honest banks, no cheater, no plain update on a disk, and no violation.

The limits are by count, for the 2,450 bodies of 5.9 MB that are left 30 s before the deadline, at 96% of a link's rate:

| Links | Bodies and copies end at | With the close and 3 GB of steps |
|---|--:|--:|
| 300 Mbit/s between each two sites | 3.6 s | 6 s |
| 1 Gbit/s, and six machines | 10.5 s | 16 s |
| 500 Mbit/s. The model's download fills them until 24 s before the deadline, which leaves 2,700 bodies | 43 s | 51 s |

## Steps

Turnarounds in seconds, one run each. The first row is a release build, and the others are development builds. Runs with a star had no delay between sites.

| Change | 300 Mbit/s between sites | 1 Gbit/s, and the leader's site silent | 500 Mbit/s | One site at 300 Mbit/s; receipt p99 |
|---|--:|--:|--:|--:|
| `9b24f9ba` | 71.7 \* | 32.5 \* | Over 120 \* | 4.2; 4.8 |
| A bound on whole bodies, and rarer folds in a backlog | 17.6 \*; 36.1 \* with a longer queue and 150 ms of allowed delay; 48.7 | | | |
| And [no ejection by a saturated holder](bugs/busy-holders-eject-healthy-nodes.md) | 19.0 | | 73.2 | |
| And one connection per partner while congested | 14.4 | 26.4 | | 5.0; 13.1 |
| And all sites alike while congested, with 50 ms of allowed delay | 14.7 | 25.9 | | |

The two bad runs of the second row ejected healthy nodes, and in the last of them the links' delay ran on the banks' cores. The two changes of that row were not timed separately.

## Decisions

| Question | Choice | Rejected, and why |
|---|---|---|
| What shows that copies fall behind? | The number of whole bodies, against what the node completes in 1.5 s | Their lag, as before: it reaches its limit a second after the backlog, and stays high until the queue is empty. The limit swung between 2 and over 100 |
| How many connections carry the copies? | One per partner while congested, and otherwise one or more per thread | Always several: 24 took turns on each link. Each came back from its pause with BBR's earlier share, so the link lost up to 10% of its packets, and was then idle beside 15 waiting bodies. Always one: untimed, and it moves every body between cores |
| How often do folds run in a backlog? | At 160 bodies, or after 20 usual intervals or 4 s | Five intervals: with 1.4 MB and saturated CPUs, the simulation's folds moved 0.55 bodies per body |
| Are unfolded bytes capped? | No. Admission bounds the transfers on a link, so a fold gets a fixed share and its bytes do not grow with its bodies | A cap that idles the uploads. It was not built: folds took 1 to 2 s between thin sites, and 2 to 12 s on full links of machines, and the last one has the links to itself |
| How many whole bodies may always wait? | Two | Three: in the simulation, a site at 30% of the links' rate then cost 5 s more than a lost one |

The simulation is chaotic in these cases: two of its tests pass with 3, 4 or 6 steps and two bodies, but one fails with three bodies.

## Where the time goes now

A release build of `519adf51`, one run each, on a slower host. Times are in seconds after the deadline. The machines waited for their links: none had under 29% of its cores idle in the burst, or waited for a disk.

| Links | Turnaround | Limit | Last body | Receipts: half, 90%, last | Models: half, 90%, last | Median receipt: upload and its queue; fold | Idle cores: coordinators', verifiers' machines |
|---|--:|--:|--:|--:|--:|--:|--:|
| Unlimited | 2.9 | 2.3 | 1.1 | -17.5, -2.6, 1.3 | 2.6, 2.8, 2.9 | 0.6; 0.4 | 53%, 56% |
| One site at 300 Mbit/s | 4.8 | 2.3 | | | | | |
| 300 Mbit/s between sites | 15.9 | 6 | 13.6 | -9.1, 12.3, 14.1 | 15.6, 15.8, 15.9 | 6.9; 2.5 | 58%, 39% |
| The same with `9b24f9ba` | 71.7 | 6 | 70.3 | -8.3, 36.9, 69.9 | 71.5, 71.6, 71.7 | 8.7; 2.6 | 59%, 68% |
| 1 Gbit/s, and the leader's site silent | 24.3 | 16 | 18.1 | -2.8, 15.3, 18.7 | 22.3, 23.8, 24.5 | 6.3; 4.4 | 71%, 64% |
| 500 Mbit/s | 69.3 | 51 | 56.5 | 18.7, 55.7, 57.4 | 65.5, 68.9, 69.4 | 32.8; 7.7 | 57%, 30% |

The receipts' p99 does not compare between runs: its banks send before the burst, while their own cores are saturated. With unlimited links it was 6.6 s, and 12.9 s with `9b24f9ba` on the same host; on a faster one that build had 3 s.

Three runs that alternated with release 0.5 on another host, with 300 Mbit/s between sites, were invalid for both builds: banks sent after the deadline, and were `late`. Their cores are the likely cause, which was not checked.

## What stands in the way

- **Links between sites carry 86% of their rate.** A queue is empty in a third of the samples although bodies wait, and folds take 7% of what is sent. By the round trips, BBR is slow to take a share that another connection has left.
- **Links of machines carry about 90%,** a tenth of which is folds and proofs. The steps then need 5 s on six links of 1 Gbit/s, and took 11 s on eight of 500 Mbit/s, where the bytes need 6.5 s.
- **Folds have no priority.** With a site lost, the slowest 1% of the receipts waited 22 s for theirs, and single reads of bodies got nothing for 10 s.
- At 500 Mbit/s, the leader still resigned once while it delivered the model.

## The smaller workloads

The same build, with three runs each on two cores of a busy machine, and on eight for the last. Every run was valid, and refused no honest bank.

| Workload | Seconds | Target |
|---|--:|--:|
| `thin_coordinator_links.toml`: publication | 39.1, 40.0, 40.2 | 60 |
| `large_sums_on_thin_links.toml`: publication | 23.9, 24.6, 28.6 | 36 |
| 100 banks that download the model from nodes of 50 Mbit/s: publication | 53.9, 54.8, 67.0 | No refusal |
| `slow_nodes/site_of_six.toml`: turnaround | 5.9, 8.2, 8.4 | 5; the cause is not measured |

`overload.toml` took 28.5 and 29.3 s, alternating with 29.6 and 30.8 s for `9b24f9ba`. The failover took 1.6 s in one run, against 1.6 and 2.6 s.
