# The service's figures at release 0.1

These stood in `docs/performance.md` at `cf1131c`, with three coordinators. `baseline` is commit `0275e58`. [service-cost.md](service-cost.md) continues them.
Saturation, verifier scaling, the invalid and flooding banks and the 500 rounds have not been measured since, and the target of 10,000 updates/s was dropped.

| Target | Result | Met |
|---|---|---|
| Burst: turnaround under 250 ms | 94-106 ms | yes |
| Burst: receipt p99 under 50 ms | 30-40 ms | yes |
| Spike: every receipt within 1 s | 0.12 s | yes |
| Failover: every receipt within 3 s, turnaround under 5 s | 1.5 s, 2.4 s | yes |
| Saturation: 10,000 updates/s | 2,870-5,314/s | **no** |
| 70% of the verifiers' standalone rate, 80% efficiency up to 16 cores | 73-86% and 86% or more up to 4 cores; 34% and 39% at 16 | **up to 4 cores** |
| 10% invalid proofs, or banks that flood: honest p99 at most doubles | unchanged | yes |
| 500 rounds: memory, disk and latency stay flat | flat | yes |

## Method

| Machine | Virtual AMD EPYC cores | Used for |
|---|---|---|
| A | 32, Zen 3 without AVX-512; otherwise idle; one virtual disk | The service |
| B | 32, Zen 5; a busy host, which withheld up to 40% of the requested CPU time | Failover, saturation, profiles, the plot |
| C | 2 to 8, Zen 5; several machines on shared hosts | Proofs, 500 rounds |

```sh
cargo build --release
benches/service/measure.py --keep workloads/standard_burst.toml   # --stages divides the latency
benches/service/measure.py --keep --verifier-cores 4 workloads/verifier_scaling.toml  # threads_per_verifier = cores / 4, at least 1
```

Latency runs from a bank's scheduled send time to its verified, saved receipt. Turnaround runs from the deadline until 99% of the banks hold
the next model. Every run passed the [history checker](../docs/history-checker.md). Unless stated, each workload ran three times, the burst and the spike
alternately with the tag `baseline`, and cells give the range over all rounds. Machine A ran commit `0cc3676`, except for saturation; later
commits change only the prover, hedging and the eviction of connections.

## The deadline burst

| Workload | Figure | `baseline` | Release 0.1 |
|---|---|--:|--:|
| `standard_burst` | Receipt p50 | 31-35 ms | 18-19 ms |
| | Receipt p99 | 70-83 ms | 30-40 ms |
| | Turnaround | 85-106 ms | 94-106 ms |
| | Service CPU per round | 98-108 s | 68-77 s |
| | Memory of the largest process | 283-346 MB | 134-159 MB |
| | Written to disk per round | 1.6-5.7 GB | 0.5 GB |
| `standard_spike` | Receipt p50 | 378-428 ms | 38-66 ms |
| | Slowest receipt | 536-622 ms | 85-118 ms |
| | Turnaround | 97-162 ms | 96-105 ms |
| `invalid_proofs` | Honest p99 | | 32-36 ms |
| `flood` | Honest p99 | | 31-34 ms |
| `standard_failover`, machine B | Slowest receipt | | 1.28-1.47 s |
| | Turnaround | | 2.40-2.44 s |

![Arrivals grow towards the deadline, and receipt latency over the same time](release-burst.png)

`benches/service/plot_burst.py` draws this from a history. It is the best of six rounds on machine B, where the busy host
raised the p99 to 62-136 ms: the target needs cores that are not shared.

| Stage of a receipt, machine A | Median (ms) |
|---|--:|
| From the scheduled time to the coordinator | 1.6 |
| Check the signatures, and store two copies of the body | 2.2 |
| Log the header and the holders | 2.0 |
| Lease and fetch the proof | 1.4 |
| Two verdicts | 3.2 |
| Report them, and check the mask claims | 1.2 |
| Log the decision | 1.7 |
| Collect the signatures, and log them | 3.0 |
| Verify and save the receipt | 0.8 |

The floor is one verification of 2.2 ms and seven sequential syncs of 0.2 ms, about 4 ms. Most of the rest is messages in sequence, each of
which wakes an idle virtual core. On machine A, the slowest receipts are those of the first ten seconds, while the simulated banks prove on the same cores.

## Saturation

In `saturation.toml`, 30,000 banks send at 10,000/s to 12 verifier threads. The rate counts receipts from the 10th to the 90th percentile.
Every run accepted all 30,000.

| Machine | Accepted updates/s | Receipt p99 | Deadline extension | Largest process |
|---|--:|--:|--:|--:|
| A | 2,870; 4,063; 4,716 | 3.6-9.7 s | 0-2.8 s | 1.2 GB |
| B | 4,261; 4,589; 5,314 | 2.8-4.6 s | 0-1.9 s | 1.0 GB |

In `verifier_scaling.toml`, 6,000 banks send at 6,000/s, which also limits the last two columns.

| Dedicated verifier cores, machine A | 1 | 2 | 4 | 8 | 16 |
|---|--:|--:|--:|--:|--:|
| Accepted updates/s | 808-870 | 1,466-1,555 | 2,739-2,859 | 4,750-5,053 | 4,938-5,354 |
| Median, of the standalone rate of 960/s per core | 86% | 78% | 73% | 62% | 34% |
| Efficiency against one core | | 91% | 86% | 72% | 39% |

From 8 verifier cores on, the limit is the rest of the machine, which runs three coordinators and every bank.

| Roofline on machine B | Cost per update | Updates/s |
|---|---|--:|
| 32 cores | 4.1 ms: verifiers 1.1 and, by their shares of a profile, coordinators 2.1 and banks 0.9 | 7,800 |
| One disk for all nodes, 0.5 GB/s sustained and 1.2 GB/s briefly | 94 KB: two copies of the body, three of the log | 5,200-13,000 |
| 32 cores that only verify | 2 x 0.44 ms | 36,000 |

Saturated, the machine keeps 25 cores busy, and its best run wrote at the disk's sustained rate. The coordinators' profile is flat: HTTP/2, TLS and TCP
24%, nine X25519 decapsulations 14%, decompressing commitments 9%, BLAKE3 6%, writes and syncs 6%, mask expansion 4%. At these costs, 10,000
updates/s need 41 busy cores and 0.94 GB/s of writes. [One trial on 27 machines](overload.md) was limited by their network, at 3,200/s.

## 500 rounds

`many_rounds.toml` ran once on each of two 4-core machines. Every round was published with all of its banks.

| Rounds | 1-50 | 101-150 | 201-250 | 351-400 | 451-500 |
|---|--:|--:|--:|--:|--:|
| Memory of the largest process (MB) | 50 | 50 | 52 | 53 | 53 |
| Largest data directory (MB), which keeps every certificate | 2.5 | 2.8 | 2.9 | 2.9 | 3.0 |
| Receipt p50 of the median round (ms), on each machine | 25, 16 | 21, 15 | 23, 10 | 23, 16 | 23, 14 |
