# The first runs at scale

## The questions

One machine has shown how [the costs of a roster](large-rosters.md) and [of a model](large-models.md) grow. It cannot offer the rates: 2 GB/s from 12,000 banks, or 4.9 GB/s from 3,000 banks with 20,000,000 parameters.

1. Does `many_banks.toml` end within 5 s on four 8-core coordinators and 28 4-core machines, and within 5 s more when the leader's site is lost? If not, which resource limits it?
2. The same for `large_model.toml` on 56 4-core machines, against 1.2 times the floor.

Each cluster has the service machines of its target, and as few machines for banks as can send its traffic.

## Method

It is that of [the real round](bad-day-runs.md#method), with `repeating` updates and 4-core machines for the banks: 16 and 30. Each workload ran once, for two rounds, and the leader's site was killed 28 s before the second deadline.
The build is `8559fba9`. The floor was not run, and no disk was scanned. In all four rounds every honest bank and no cheater was in the aggregate, and the checker found no violation.

## Results

| Round | Condition | Receipt p50, p99, s | Published, s | Turnaround, s | Target, s | CPU per update, ms |
|---|---|--:|--:|--:|--:|--:|
| 12,000 x 2,000,000 | No failure | 3.9, 8.1 | 5.3 | 13.2 | 5 | 208 |
| | The leader's site is lost | 9.6, 19.3 | 13.1 | 20.0 | 10 | 168 |
| 3,000 x 20,000,000 | No failure | 10.5, 28.5 | 24.2 | 30.1 | About 30 | 775 |
| | The leader's site is lost | 45.2, 66.0 | 49.5 | 55.3 | 5 more | 694 |

The first round's CPU time may include the mapping of memory.

**12,000 banks.** The turnaround overstates the service's time. The median bank had the model 2.1 s after the publication, but two machines for banks ran out of file descriptors: the simulator's proxies need about 27 per bank,
and the machines allow 20,000 per process. Use several `load` processes per machine. [large-rosters.md](large-rosters.md#12000-banks-of-2000000-parameters-on-machines) has the causes on the service's side.

**20,000,000 parameters.** The last body arrived 19.6 s after the deadline. The coordinators took 2.3 to 3.0 of their 4 cores, mostly for masks, and at most 1.2 GB. The ingest machines had two idle cores.

After the loss, **one fold of 136 bodies took 42 s.** A body with one holder left is read by another site, whose adder kept the sum for only 1.5 to 3 s after its latest request. A coordinator requests 32 MiB of ranges at a time, and the next ones only once
the slowest adder has answered. So by the code, the faster adders read all their bodies again for each of six windows; the logs do not show the reads. Those sums are now kept for 30 s, eight at most. **That has not run on machines.**
The backlog then cost two folds of 12 s, which probably read spilled bodies, and 13 s more until the certificate.

## The second questions

1. With enough file descriptors for the banks, and without a snapshot in the round, where does the time of 12,000 banks go?
2. Is the fold of 42 s gone, and what is the floor at 20,000,000 parameters?
3. Do 12, 24 and 48 ingest nodes accept updates in proportion?
