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
The leader's site was killed 28 s before the second deadline, so one run gives both conditions.

## Before this release's last changes

The build is `8cf81ef4`, on AMD EPYC cores without AVX-512. Each column is one round of one run; two more rounds without a loss took 3.3 and 3.4 s.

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

The build is `a14c2c1f`, on other machines, with AVX-512 and busier hosts. The runs are in their order. Every published round had all honest banks that were on time, and no cheater.

| Release | No loss: turnaround, s | Receipt p99, s | CPU per update, ms | Site lost: turnaround, s | Receipt p99, s | CPU per update, ms | Stolen from the coordinators' machines |
|---|--:|--:|--:|--:|--:|--:|--:|
| This | 4.2 | 5.1 | 170 | **5.5** | 6.0 | 144 | 16%, 18% |
| 0.4 | 13.4 | 15.5 | 179 | 65 | 82 | 230 | 9%, 25% |
| This | 4.0 | 4.3 | 157 | **4.2** | 7.2 | 142 | 15%, 5% |
| 0.4 | 21.3 | 27.7 | 195 | Not after 195 s | | | 21% |
| This | 3.7 | 4.9 | 159 | **7.7** | 9.8 | 149 | 25%, 29% |
| 0.4, invalid: a machine for banks fell behind | 7.7 | 11.9 | 183 | 87 | 100 | 230 | 7%, 13% |
| This, with nine dead uploads | 16.5 | 4.6 | 161 | | | | 17% |

Only the last run's disks and logs were scanned for plain updates, with no match. The checker found no violation, except for the unanswered banks of the round that was ended.

| Seconds after the deadline: half, 90%, last | No loss, the median run | Site lost, the median run | Site lost, the worst run |
|---|--:|--:|--:|
| Banks start their uploads | -19, -4.5, -0.4 | -19, -3.9, -0.4 | -19, -3.9, -0.4 |
| Coordinators close the round | 0.3, 0.3, 0.3 | 1.2, 1.2, 1.2 | 1.2, 1.2, 1.2 |
| Ingest nodes store their last body | 1.4, 1.5, 1.5 | 1.7, 2.1, 2.1 | 1.8, 3.0, 3.0 |
| Coordinators sign the seal | 1.8, 1.8, 1.8 | 2.8, 2.8, 2.8 | 3.6, 4.4, 4.4 |
| Coordinators sign the certificate | 2.1, 2.1, 2.1 | 3.0, 3.1, 3.1 | 5.2, 5.3, 5.3 |
| Banks hold the model | 2.9, 3.4, 4.3 | 4.2, 5.0, 7.3 | 6.3, 6.8, 9.0 |
| **Turnaround, and its ratio to the counted limit of 2.3 s** | 4.0; 1.7 | 5.5; 2.4 | 7.7; 3.3 |
| Coordinators' machines in the burst: own CPU, other, stolen, idle, in % | 36, 19, 15, 29 | 40, 22, 18, 20 | 43, 16, 29, 12 |
| Verifiers' machines | 22, 20, 12, 46 | 30, 22, 21, 27 | 28, 26, 12, 34 |
| Upload and copy: median, slowest 1%, s | 0.7, 2.4 | 0.8, 2.3 | 1.0, 3.3 |
| Fold and signatures | 0.9, 1.5 | 1.1, 3.0 | 2.4, 5.4 |

No machine waited for a disk, where release 0.4 waited for 10 to 20% of the time. The hosts differ too much from those of the first table to say what the last changes gained. One effect is visible: with a site lost, the verifiers' machines
received 1.3 and 1.6 times as much as the coordinators' in the two runs in which they were the idler ones, against 1.1 before.

## What stands in the way

- **Every receipt needs the slowest of three coordinators,** once a site is lost. The three runs order by what their hosts stole: 5, 18 and 29% gave 4.2, 5.5 and 7.7 s. In the worst, one machine had 6% idle, and folds took 2.4 s of the median receipt.
  Uploads and copies can leave a slow machine, but masks and folds cannot. The next step is to give each site's mask work to its idle machine, which needs that machine to hold the subset keys.
- **The CPU per update is 0.85 times that of release 0.4 without a loss, and 0.63 times with one,** against a target of 0.4. The roofline is about 60 ms, and these runs took 142 to 170. [passes-over-bodies.md](passes-over-bodies.md) divides the rest.
- **Sending costs a fifth of the cores** on this network, and the hosts take as much. The receipts' target of 4 s was met only on the quiet hosts of the first table, without a loss.
- **A dead upload costs 12.5 s,** since its bank is promised 15 s of silence.

## Small packets and loss

The same round ran with an MTU of 1,500, and 0.5% loss of whatever any machine sent. The tunnels then took half of the cores, and a machine received 36 to 71 MB/s, a third of what the burst needs. The bodies and their copies should thus take about 90 s.

**The service collapsed.** 220 s after the deadline, when the run was ended, 584 of 3,000 bodies were folded. Folds of 165 and 290 bodies took 36 and 54 s, since their connections shared the links with hundreds of uploads. Leaders resigned five times, the nodes' health changed
1,200 times, and 9,036 bodies and copies were stored, where 6,000 suffice. So on links that are this short, nothing makes a fold go before an upload.

Is that the loss between nodes, or the capacity alone? One more run had the loss on the banks' links only. It collapsed too, at 48 to 85 MB/s per machine: 2,655 bodies were folded 215 s after the deadline, nearly all in the last 10 s.
So it is the capacity, and [a loop between overdue folds and repeated uploads](bugs/open-overdue-folds-cause-uploads.md). Neither run's histories were complete, so the checker judged neither.
