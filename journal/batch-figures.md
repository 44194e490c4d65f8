# Batched decisions against release 0.2, on one machine

Release 0.2 (`0c510e2`) and the batched service (`15514f0`) alternated for three runs each, on one idle virtual machine with 32 cores.
[performance.md](../docs/performance.md) has the method. Cells are ranges.

| Workload | Figure | 0.2 | Batched | Target | Result |
|---|---|--:|--:|--:|---|
| `standard_burst`, 4 coordinators | Receipt p50, ms | 28-31 | 35-37 | | Slower |
| | Receipt p99, ms | 51-62 | 48-62 | 50 | Met in one run |
| | Turnaround, ms | 126-143 | 116-126 | | |
| | CPU per update, ms | 39-44 | 32-34 | Half | Missed |
| `standard_spike` | Receipt p50, ms | 146-387 | 156-654 | | |
| | Receipt p99, ms | 257-541 | 230-939 | 100 | Missed |
| | CPU per update, ms | 11-12 | 9-11 | | |
| `large_burst` | CPU per update, ms | 201-209 (invalid) | 193-213 | Half | Missed |
| | Turnaround, ms | 1,834-4,547 (invalid) | 965-1,044 | | |
| `distant_sites` | Receipt p50, s | 3.17-3.36 | 1.43-1.44 | 1.4 | Missed by 0.04 s |
| | Receipt p99, s | 4.38-4.91 | 2.08-2.24 | | |
| | Turnaround, s | 4.12-4.44 | 1.65-1.68 | 2 | Met |
| | CPU per update, ms | 50-60 | 104-111 | | Twice as much |

## Invalid runs

All three runs of `large_burst` with 0.2 were invalid, and one with batches: simulated banks started late, and 271, 289, 289 and 297 of 300 were in the aggregate.
CPU per update is divided by 300 throughout, which favors 0.2. Every other run had all honest banks. No run had a violation.

## The spike

On a saturated machine with 8 cores, the spike's p99 had been 6.3 s against 3.8 s for 0.2. The idle machine showed no clear difference: the medians were 297 ms
and 322 ms for 0.2. The worst run of each commit was the one in which the virtual CPUs waited longest for their host, 36 s and 38 s in total, against 3-11 s.
Of those two, the batched one was slower (939 against 541 ms), so a regression under CPU shortage is not excluded.

Three more runs with `--stages` had a p99 of 236-366 ms. The median stages were `verified` 38-56 ms, `decided` 33-44, `answered` 33-43, `checked` 23-26 and
`stored` 8-11. No single stage explains the distance to the target.

## Distant sites

On a starved machine, a backlog had drained at about 10 decisions per second, and one run had raised a false `bodies_lost`. Neither appeared here: receipts kept up with
the 80 submissions per second, and no log named the alarm. But the verifiers used 57-60 s of CPU, against 12-15 s for 0.2, which is about 70% of the increase.

The probable cause, from the code and not from an experiment, is batches of one proof. `compute_verification_interval` gives 10 ms at 200,000 parameters, and each verifier
gets about 40 proofs per second, so the pacer rarely combines two. The verifiers spend 48-50 ms per update there, as much as the 44-49 ms of `large_burst`, which has
ten times the parameters and an interval of 100 ms. An interval that follows the round trip between sites was not tried.

## Faults and the idle cluster

These compare `0c510e2` with `651fb9b`, again in three alternating runs. The five workloads ran concurrently. Every run that finished was valid, with all honest banks.

| Workload | Figure | 0.2 | Batched | Target | Result |
|---|---|--:|--:|--:|---|
| `dead_follower` | Turnaround, s | 0.06-0.12 | 0.08-0.11 | 0.3 | Met |
| `slow_follower` | Turnaround, s | 0.43-0.46 | 0.44-0.47 | 2.5 | Met |
| | Receipt p99, s | 0.42-0.43 | 0.42-0.74 | | |
| `abandoned_uploads` | Turnaround, s | 0.69-1.01 | 1.71-1.91 | 1.5 | Missed, and slower |
| | Deadline to publication, s | 0.18-0.28 | 1.17-1.24 | | |
| `thin_site` | Receipt p99, s | No result | 3.99-4.01 | 4 | Met in one run of two |
| | Turnaround, s | No result | 3.45 | 4.5 | Met in two runs |
| Four sites, nearly idle | Cores | 0.32-0.36 | 0.25 | 0.08 | Missed |

The timeout of 78 s was too short for `thin_site`: it ended all runs of 0.2 and one batched run before their reports, so the worst batched run is unknown.
An earlier measurement of 0.2 gave a p99 of 10.2 s and a turnaround of 7.0 s.

The extra second of `abandoned_uploads` precedes publication. It is probably the longer [wait for a silent bank](bank-networks.md), which was not confirmed.
The idle figure is the CPU of a round of 15 s, so it includes 16 updates and the close.

Not run: `standard_burst` with three coordinators, `standard_failover`, `slow_links`, and `large_burst` with half the banks, which gives the CPU of each further update.
