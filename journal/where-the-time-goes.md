# Where the time goes in the real round

## The question

In `bad_day.toml` on eight machines, how far is each phase from the hardware's limit, are the machines busy or waiting, and why are the last banks last? One machine has neither the network's cost nor machines of unequal speed.
The cluster is that of [the earlier runs](bad-day-runs.md#method).

## Method

```sh
benches/service/sample_machine.py --interface eth0 coordinator=PID ingest=PID > samples   # on each machine
benches/service/time_table.py machine-*/                                                  # afterwards
```

The nodes trace each stage of each body, and every machine samples its counters four times per second, so shares of the close and of the delivery are coarse. *Other CPU* is that of other processes, which here means the network's tunnels: it is the cost of sending.
The machines had AMD EPYC cores without AVX-512. The leader's site was killed 28 s before the second deadline, so one run gives both conditions.

## Before this release's last changes

The build is `8cf81ef4`. Each column is one round of one run; two more rounds without a loss took 3.3 and 3.4 s.

| Seconds after the deadline | No loss: half | 90% | Last | Site lost: half | 90% | Last |
|---|--:|--:|--:|--:|--:|--:|
| Banks: the upload starts | -19.19 | -4.54 | -0.44 | -18.83 | -3.93 | -0.45 |
| Coordinators: the round is closed | 0.19 | 0.20 | 0.20 | 2.67 | 2.77 | 2.77 |
| Ingest nodes: the last body is stored | 1.29 | 1.53 | 1.53 | 3.05 | 3.35 | 3.35 |
| Verifiers: the last verdict | 1.43 | 1.59 | 1.59 | 3.26 | 3.40 | 3.40 |
| Coordinators: the last fold is done, and the seal signed | 1.72 | 1.74 | 1.74 | 3.88 | 4.03 | 4.03 |
| Coordinators: the mask sums have arrived | 1.86 | 1.87 | 1.87 | 4.09 | 4.13 | 4.13 |
| Coordinators: the audit has passed, and the certificate is signed | 1.93 | 2.01 | 2.01 | 4.22 | 4.24 | 4.24 |
| Banks: the receipt is saved | -16.37 | -2.50 | 1.78 | -11.10 | 3.17 | 3.88 |
| Banks: the model is verified | 2.63 | 2.70 | 3.61 | 5.01 | 5.35 | 6.43 |

**Turnaround was 3.0 s without a loss, and 6.0 s with it. The limit is 3.3 s:** `bench floor` moved the same bytes over plain TCP on the same machines, with equal shares per server. By count, a bank on 25 Mbit/s that starts 0.5 s before the deadline ends 1.4 s after it,
and 2.9 GB of steps leave eight machines at about 390 MB/s each in 0.9 s, which makes 2.3 s.

| Up to the 90%, in % of the cores | Own CPU | Other CPU | Stolen | Disk wait | Idle | In and out, MB/s |
|---|--:|--:|--:|--:|--:|--:|
| No loss, burst: coordinators' machines | 47 | 28 | 5 | 0 | 19 | 131, 77 |
| Verifiers' machines | 29 | 24 | 2 | 0 | 45 | 132, 75 |
| Close: coordinators' machines | 32 | 15 | 2 | 0 | 50 | 37, 51 |
| Delivery: coordinators' machines | 37 | 28 | 6 | 0 | 29 | 3, 388 |
| Site lost, burst: coordinators' machines | 47 | 34 | 9 | 0 | 10 | 149, 85 |
| Verifiers' machines | 37 | 30 | 10 | 0 | 23 | 167, 92 |
| Close: coordinators' machines | 60 | 22 | 8 | 0 | 9 | 93, 64 |
| Delivery: coordinators' machines | 33 | 28 | 6 | 0 | 33 | 4, 374 |

| A receipt's stages, s | No loss: median | Slowest 1% | Site lost: median | Slowest 1% |
|---|--:|--:|--:|--:|
| Header, admission, upload and copy | 0.73 | 2.32 | 1.18 | 7.23 |
| Two verdicts | 0.23 | 0.28 | 0.34 | 0.81 |
| Claims and the batch's commit | 0.17 | 0.39 | 0.42 | 1.07 |
| Fold and signatures | 0.66 | 1.00 | 2.12 | 3.73 |
| The whole receipt: p50 and p99 | 1.8 | 3.8 | 5.0 | 12.2 |

**Without a loss, the close waits for the slow links.** 28 of the 29 slowest receipts were on 25 Mbit/s, and the machines were half idle meanwhile.

**With a loss, the coordinators' machines are busy.** The slowest receipts were on all links, and had waited for their admission. The election and the extension for an overloaded majority moved the close to 2.7 s after the deadline.
25 of the last 30 models went to one machine for banks. On a coordinator's machine, the cipher and the projection of masks took 35% of the nodes' samples, and copies, TLS and hashes 13%.

## The last runs

What do the release's last changes gain with a site lost, in three runs that alternate with release 0.4 on the same machines? What do dead uploads cost, and an MTU of 1,500 with 0.5% loss?
