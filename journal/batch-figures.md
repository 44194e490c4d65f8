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
