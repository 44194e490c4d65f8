# Batched decisions against release 0.2, on one machine

There were three comparisons. The latest comes first.

## The third comparison, on 32 cores

Release 0.2 (`0c510e2`) and the batched service (`7dd1dfb`) alternated for three runs each, on one idle virtual machine, with the ordinary release build and the same workload files.
[performance.md](../docs/performance.md) has the method. Cells list the runs in order, and the worst is in bold.

| Workload | Figure | 0.2 | Batched | Target | Result |
|---|---|--:|--:|--:|---|
| `large_burst` | CPU per update, ms | 199 / **202** / 195 | 154 / **199** / 170 | Half | Missed: 0.85 of 0.2's median |
|  | CPU per further update, ms | **154** / 149 / 136 | 128 / **195** / 129 | 60 | Missed |
|  | Receipt p50, ms | 302 / **342** / 259 | 342 / **686** / 416 |  | Slower |
|  | Receipt p99, ms | 773 / **852** / 767 | 1,025 / **2,858** / 1,068 |  | Slower |
|  | Turnaround, ms | 771 / **973** / 904 | 1,191 / **2,462** / 666 |  | Slower in two runs |
| `large_burst`, 150 banks | CPU per update, ms | 245 / **255** / **255** | 181 / 203 / **211** |  |  |
|  | Receipt p50, ms | 189 / **191** / 189 | 244 / 259 / **277** |  | Slower |
|  | Receipt p99, ms | 393 / 369 / **458** | 409 / 501 / **541** |  |  |
|  | Turnaround, ms | 470 / **499** / 486 | 342 / 443 / **469** |  |  |
| `standard_burst`, 4 coordinators | Receipt p50, ms | 26 / **28** / 27 | **29** / 26 / 27 |  |  |
|  | Receipt p99, ms | 44 / 46 / **47** | 43 / 42 / **44** | 50 | Met, by 0.2 too |
|  | Turnaround, ms | 108 / **115** / 102 | 96 / 93 / **246** | 250 | Met |
|  | CPU per update, ms | 36 / **38** / 37 | **37** / 33 / 35 | Half | Missed: 0.93 of 0.2's median |
| `standard_spike` | Receipt p50, ms | 118 / **207** / 172 | **223** / 136 / 191 |  |  |
|  | Receipt p99, ms | 238 / **307** / 256 | **344** / 195 / 315 | 100 | Missed |
|  | CPU per update, ms | 9.9 / **10.0** / 9.8 | 8.3 / **8.5** / **8.5** |  |  |
| `distant_sites` | Receipt p50, s | **3.30** / 3.27 / 3.23 | 1.63 / **1.74** / 1.64 | 1.4 | Missed |
|  | Receipt p99, s | 4.50 / 4.48 / **4.62** | 2.01 / **3.09** / 2.15 |  |  |
|  | Turnaround, s | 3.91 / **4.08** / 3.97 | 1.49 / **1.93** / 1.79 | 2 | Met |
|  | CPU per update, ms | **52** / 47 / 44 | 62 / **83** / 75 |  | Higher |
| `thin_site` | Receipt p99, s | **13.97** / 9.42 / 13.83 | 4.05 / 3.96 / **4.14** | 4 | Met in one run |
|  | Turnaround, s | 9.24 / 5.30 / **9.45** | 3.24 / **3.78** / 3.41 | 4.5 | Met |
| All | Wait of the virtual CPUs for their host, s | 7 / 13 / 30 | 17 / 484 / 268 | | |

All 36 simulations were valid, with every honest bank in the aggregate and no violation. `large_burst` had a round of 50 s instead of 36 s from the start, because simulated banks
had started late in the first comparison. The additional 14 s of idle CPU count towards its CPU per update, but not towards the CPU per further update.

**The host was busy during the second and third batched runs.** Each run took about 345 s for its six workloads, and the wait is known only for a whole run. Only the first
batched run had a wait like those of 0.2. It has 0.77 of 0.2's median CPU per update in `large_burst`, and it misses the same CPU targets, the spike's p99 and the p50 of `distant_sites`.

**Receipts in `large_burst` are slower than with 0.2,** in that first run too. The time from the deadline to publication was 169-1,576 ms, against 147-260 ms. The cause was not investigated.
The verifiers used 9.1-11.6 s of CPU against 13.8-14.3 s, and the other nodes 37-48 s against 45-47 s.

**In `distant_sites`, the p50 is 0.2 s higher than in the first comparison,** and the verifiers' CPU fell from 57-60 s to 17-20 s. A verifier now waits up to 200 ms for a larger batch,
which would explain both. [verification-cost.md](verification-cost.md) has three runs on a quieter host, with the same p50.

### Against release 0.1

Release 0.1 (`cf1131c`) and `7dd1dfb` alternated in the same way on another such machine, whose virtual CPUs waited less than 2 s per run. All finished runs were valid, with every honest bank.

| Workload | Figure | 0.1 | Batched |
|---|---|--:|--:|
| `standard_spike` | Receipt p50, ms | 37 / 36 / **39** | 151 / 184 / **195** |
| | Receipt p99, ms | 61 / **76** / 67 | 212 / **352** / 301 |
| | Turnaround, ms | 87 / **124** / 120 | **113** / 108 / 104 |
| | CPU per update, ms | 8.3 / 8.2 / **8.4** | 8.5 / 8.6 / **8.7** |
| `standard_burst`, 4 coordinators | Receipt p50, ms | No result | 24 / **27** / 25 |
| | Receipt p99, ms | No result | 39 / **43** / 42 |
| | Turnaround, ms | No result | 89 / **105** / 101 |
| | CPU per update, ms | No result | 30 / **34** / 32 |

**The spike's receipts take four to five times as long as with 0.1,** at the same CPU time and on a quiet host. The regression dates from 0.2, and batches did not remove it.
The simulator of 0.1 exited at once on the burst with four coordinators, and its error message was not saved. `standard_failover` was not run.

## The second comparison, on 8 cores

These runs followed two changes: the interval between log entries, and the pacing of verification. They have fewer banks, so that they fit a virtual machine with 8 AMD EPYC cores, whose host was busy. The releases alternated for three runs each, but for `standard_failover`,
whose current runs followed. All honest banks were in the aggregate.

| Workload | Banks | Release | Receipt p50, ms | Receipt p99, ms | Turnaround, ms | CPU per update, ms |
|---|--:|---|--:|--:|--:|--:|
| `standard_burst`, 4 coordinators | 1,200 | 0.2 | 19-28 | 36-71 | 114-178 | 40-53 |
| | | Current | 22-25 | 42-57 | 133-145 | 43-49 |
| `standard_spike` | 500 | 0.2 | 65-78 | 106-151 | 63-78 | 19-21 |
| | | Current | 53-98 | 123-162 | 63-70 | 18-19 |
| `standard_failover` | 1,200 | 0.2 | 14-27 | 975-1,090 | 1,103-1,201 | 26-44 |
| | | Current | 19-38 | 1,003-1,195 | 1,146-1,245 | 32-47 |
| `distant_sites` | 600 | 0.2 | 3,170-3,388 | 4,114-5,045 | 3,805-4,763 | 58-90 |
| | | Current | 1,444-1,884 | 2,076-3,914 | 1,423-1,625 | 62-108 |
| `thin_site` | 16 | 0.2 | 5,262-6,546 | 10,197-10,664 | 6,533-6,910 | 3,140-3,330 |
| | | Current | 1,923-1,965 | 4,065-4,116 | 3,843-3,892 | 2,290-2,470 |

An idle cluster of four sites uses 0.063 to 0.076 cores, against 0.23 to 0.25 for release 0.2.

The two bursts had `duration_s = 30`, `burst_window_s = 22` and one round. The spike had `duration_s = 10` and 3 verifiers, and `thin_site` had `duration_s = 50`.

## The first comparison, on 32 cores

Release 0.2 (`0c510e2`) and the batched service (`15514f0`) alternated for three runs each, on one idle virtual machine with 32 cores.
The method was that of [performance.md](../docs/performance.md), but the build had no link-time optimization and 16 codegen units, and `large_burst` had its own round of 36 s.
Cells are ranges. The largest batched process had 142-144 MB in the burst, 176-235 in the spike, 366-380 in `large_burst` and 141-148 in `distant_sites`.
The batched spike turned around in 114-302 ms, and the receipts of `large_burst` had a p50 of 311-456 ms and a p99 of 904-1,379 ms.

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

### Invalid runs

All three runs of `large_burst` with 0.2 were invalid, and one with batches: simulated banks started late, and 271, 289, 289 and 297 of 300 were in the aggregate.
CPU per update is divided by 300 throughout, which favors 0.2. Every other run had all honest banks. No run had a violation.

### The spike

On a saturated machine with 8 cores, the spike's p99 had been 6.3 s against 3.8 s for 0.2. The idle machine showed no clear difference: the medians were 297 ms
and 322 ms for 0.2. The worst run of each commit was the one in which the virtual CPUs waited longest for their host, 36 s and 38 s in total, against 3-11 s.
Of those two, the batched one was slower (939 against 541 ms), so a regression under CPU shortage is not excluded.

Three more runs with `--stages` had a p99 of 236-366 ms. The median stages were `verified` 38-56 ms, `decided` 33-44, `answered` 33-43, `checked` 23-26 and
`stored` 8-11. No single stage explains the distance to the target.

### Distant sites

On a starved machine, a backlog had drained at about 10 decisions per second, and one run had raised a false `bodies_lost`. Neither appeared here: receipts kept up with
the 80 submissions per second, and no log named the alarm. But the verifiers used 57-60 s of CPU, against 12-15 s for 0.2, which is about 70% of the increase.

The probable cause, from the code and not from an experiment, is batches of one proof. `compute_verification_interval` gives 10 ms at 200,000 parameters, and each verifier
gets about 40 proofs per second, so the pacer rarely combines two. The verifiers spend 48-50 ms per update there, as much as the 44-49 ms of `large_burst`, which has
ten times the parameters and an interval of 100 ms. An interval that follows the round trip between sites was not tried.

### Faults and the idle cluster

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
