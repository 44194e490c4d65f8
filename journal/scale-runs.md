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

## The second runs

Both workloads ran again on `8cf81ef4`, once per row, with [the same instruments](where-the-time-goes.md#method) as the real round. The 12,000 banks had sixteen 8-core machines with two `load` processes each. No disk was scanned.
Every published round had all honest banks and no cheater.

| Round | Condition | Receipt p50, p99, s | Published, s | Turnaround, s | CPU per update, ms | Stolen by the hosts |
|---|---|--:|--:|--:|--:|--:|
| 12,000 x 2,000,000 | No failure | 2.0, 4.4 | 2.5 | 5.3 | 232 | 5-10% |
| | The leader's site is lost | 3.8, 13.3 | 3.7 | 7.0 | 204 | 4-13% |
| 3,000 x 20,000,000, 4-core coordinators | No failure | 54, 72 | 67.7 | 77.3 | Over 1,300 | 10-15%, and about 35% of one coordinator |
| | The leader's site is lost | | **Not after 130 s**, when the run was ended | | | The same |
| The same, with 8-core coordinators | No failure | 13, 31 | 28.4 | 36.8 | 1,205 | 15-20% |
| | The leader's site is lost | 32, 52 | 38.3 | 46.6 | 1,218 | 14-17% |
| `bench floor` on those machines, in a round of 130 s | No failure | 5, 49 | 62.4 | 68.4 | | |

That floor is no lower bound: it gives each server an equal share, so its slowest machine decides. By count, a body needs 19.5 s at 25 Mbit/s, and a step 3.5 s, which makes 22.5 s.

| Seconds after the deadline: half, 90%, last | 12,000 banks | With the site lost | 20,000,000, 8 cores | With the site lost |
|---|--:|--:|--:|--:|
| Ingest nodes store their last body | 1.3, 1.8, 1.8 | 1.7, 2.5, 2.7 | 17, 20, 21 | 18, 26, 27 |
| Coordinators sign the seal | 2.1, 2.1, 2.1 | 3.3, 3.3, 3.3 | 24, 24, 24 | 32, 33, 33 |
| Coordinators sign the certificate | 2.4, 2.4, 2.4 | 3.5, 3.6, 3.6 | 28, 28, 28 | 37, 38, 38 |
| Banks hold the model | 4.1, 4.6, 5.8 | 5.5, 5.9, 7.4 | 32, 34, 38 | 41, 44, 48 |
| Idle cores in the burst: coordinators; ingest machines | 35%; 29-45% | 29%; 16-30% | 22%; 36% | 34%; 25% |

In all four, at least 27 of every 30 last models went to one machine for banks, which receives for 100 to 800 of them. So the last second or two of these turnarounds are probably the simulator's.

**Twice the ingest nodes did not double the rate.** Twenty banks per ingest node sent 20,000,000 parameters within 4 s, over unlimited links, to 8-core coordinators. The rates count from the first send.

| Ingest nodes | Banks | Bodies stored per second | Receipts per second | Turnaround, s |
|--:|--:|--:|--:|--:|
| 12 | 240 | 21 | 17 | 12.7 |
| 24 | 480 | 27 | 22 | 22.8 |
| 48 | 960 | About 45, without the last four | | **Not after 60 s**, when the run was ended |

The last bodies set these rates, and two coordinators of the third run lost 3 of their 8 cores. There, two leaders resigned, and the last 68 bodies were not folded for 45 s.

The changes below follow from the logs of these runs.

**The fold after a loss.** At 12,000 banks, one fold of 272 bodies took 7.7 s, and 2,265 bodies waited for the next two. About half of the 272 had one holder left, which is 19 bodies per source, or 14 MB/s. The sources' links carried up to 300 MB/s,
and the adders of one site were late. A reducer waits for every adder of its site, so one slow connection can explain that; the logs do not show the reads. While the round is open, a fold now reads 20 MB, or two bodies, from each source.

The overload simulation lost a site in the middle of a burst. It gives a read its fair share of the link, so it does not show the slow reads at 2,000,000 parameters. Its receipts count from the start of the upload:

| Parameters, ingest nodes, updates per second | Receipt p50, p90, p99 without the limit, s | With it | Turnaround without, with, s |
|---|--:|--:|--:|
| 2,000,000, 8, 80 | 1.3, 2.8, 4.5 | 1.3, 2.8, 4.3 | 1.2, 1.2 |
| 2,000,000, 28, 267 | 1.8, 4.0, 5.7 | 2.0, 3.9, 5.8 | 1.8, 1.9 |
| 20,000,000, 12, 12 | 13.2, 31.7, 42.3 | 10.0, 23.0, 29.8 | 16.1, 14.8 |

A new copy of each such body, made beside the folds, would take the reads off their path altogether. It needs a new report in the log, and was not built.

**Masks starved the coordinators.** At 20,000,000 parameters on busy hosts, the coordinators had a third of the CPU that their masks needed, and headers took a minute to log. Each of 48 nodes could run one request for claims per core, each on a thread of its own.

| Option | Verdict |
|---|---|
| Two requests per core in all, and the others wait in order | Chosen. A cancelled request then costs nothing. Commits no longer slow down with the claims, so admission now follows the claims' latency too |
| A lower priority for claims and mask sums | Not built. Where a coordinator shares its machine with an ingest node, it would put every receipt and the close behind the uploads |

The log also passed its limit of 128 MiB with 3,000 banks. The probable cause is that a hedged header is logged by each overloaded coordinator, with its commitment, so the limit now allows three of those. The gain of neither change was measured on one machine.

**What is sequential in a close.** With 12,000 banks, the last verdict was followed by the last fold and the seal (0.25 s), the mask sums (0.19 s), and the audit, the step and the signature (0.09 s). At 20,000,000 parameters these took 1.9, 1.1 to 2.7 and 0.8 to 1.1 s.
The last body of that size needs 19 s at 25 Mbit/s. Only the mask sums could overlap the fold, if a coordinator summed them for the set that the fold is about to accept. That changes the signer's rules, and was not built.

**A last fold that did not end.** With 960 banks of 20,000,000 parameters on 48 ingest nodes, the last 68 bodies were not folded within 45 s. The hosts took 3.0 and 4.1 of the 8 cores of two coordinators, one of them the leader, and those received only 11 and 15 MB/s.
The other two received 61 MB/s and wrote about five sums each, but a majority needs three. A fold with six pairs of sites moves 330 MB to each coordinator, so it needs over 20 s there even alone.
The leader also took a node for silent 22 times, itself among them. By the code, each such adder makes a fold overdue without a log line, and its replacement reads bodies from other sites; one ingest node received up to 420 MB/s.
A coordinator keeps running up to 12 replaced folds, which share its link equally, so the oldest one is protected only at the leader. Nothing was changed. A coordinator should give its link to one fold at a time, and a leader that finds itself silent should not replace folds.
