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
