# The real round with batches

## The second comparison

`5c0c9a2` alternated with release 0.2, both as ordinary release builds, by the method in [sizing.md](../docs/sizing.md#method). Cells list three runs in order. The checker found no violation, no cheater was in an aggregate,
and every honest bank that sent on time was. No disk was scanned for plain updates. [near-saturation.md](near-saturation.md) has the changes since the first comparison.

| Condition | Figure, s | 0.2 | `5c0c9a2` | Target |
|---|---|--:|--:|---|
| 20 machines | Turnaround | 4.63, 4.75, 4.51 | 3.48, 3.84, 3.93 | 3.0 missed; 1.25 times the floor, see below |
| | Receipt p99 | 2.57, 2.63, 2.63 | 2.44, 2.46, 2.47 | 2.4 missed |
| | Published | 3.17, 3.34, 3.15 | 2.43, 2.38, 2.32 | |
| | CPU of all nodes | 673, 721, 697 | 621, 644, 643 | |
| Eight machines | Turnaround | 5.70, 5.34, 9.15 | 5.45, 4.54, 4.73 | 4.5 missed; 1.25 times the floor is 4.77, met twice |
| | Receipt p99 | 4.72, 4.63, 5.40 | 3.11, 3.13, 3.08 | 3 missed |
| The leader's site is killed 3 s before the deadline | Turnaround | 7.78, 8.57, 8.36* | 4.08, 4.93, 4.24 | 5 met |
| The next round | Turnaround | 3.70, 3.75, 3.61* | 3.45, 3.46, 3.41 | 3.5 met |
| Sites 80 to 220 ms apart | Turnaround | 6.53, 7.52, 7.35 | 4.84, 5.01, 4.66 | 4.5 missed |
| | Receipt p50 | 2.85, 3.71, 3.59 | 1.67, 1.57, 1.96 | 2 met |

The floor on these twenty machines was 3.66 s, with an upload p99 of 2.13 s. On the machines of the first comparison it had been 2.92 s, and each figure is one run. Against 1.25 times the
first, all three runs pass; against 1.25 times the second, one does. The floor on the eight machines was 3.81 s. It was not measured between distant sites.

One run each of `5c0c9a2`:

| Workload | Condition | Receipt p99, s | Published, s | Turnaround, s | Target, s |
|---|---|--:|--:|--:|---|
| `full_size.toml` with four sites and the default bits | A LAN | 0.53 | 0.37 | 1.44 | 3.5 |
| | Banks 80 ms away | 0.94 | 0.49 | 1.59 | 5.5; p99 2 |
| | The same, and 13 banks die mid-upload at random times of the schedule | 0.95 | 2.26 | 3.38 | No slower: missed by the promised wait |
| | 80 ms, and the leader's site is killed 3 s before the deadline | 1.70 | 1.11 | 2.46 | 10 |
| | The next round | 1.22 | 0.69 | 2.41 | 7 |
| `wide_area.toml`, with its exact step | | 2.98 | 2.62 | 7.37* | 7: missed |
| | The leader's site is killed | 2.98 | 3.70 | 7.88* | 11 |

\* One bank machine, with 150 of the slowest banks, missed these runs: it was still waiting for the previous run's service, which had been stopped too early. The figure is the 99th percentile of the others.
Two earlier runs of 0.2 were discarded and repeated, because their service was stopped before the banks had recorded everything. They had published after 3.4 s on 20 machines, and sealed after about 14 s on eight.

In one round after a site's loss, four simulated banks were refused as `late`. Their process had learned of the round during the previous delivery, put its deadline 1.0 s too late, and sent them after the real one.
The checker does not count them as on time. A bank that follows the library's advice has a margin of a quarter of the round. Why the estimate was late was not investigated.

## The first comparison

These builds were not the ordinary release build, and the eight machines had too few ingest nodes ([near-saturation.md](near-saturation.md)).

All runs are of `real_round.toml` on the same 36 virtual machines, by the method in [sizing.md](../docs/sizing.md#method). Each row is one round. In every one, all 2,961 honest banks
and no cheater were in the aggregate, and the checker found no violation. No disk was scanned for plain updates, so the checker calls the runs invalid.
The new builds had no link-time optimization, and the release had. "Traced" runs logged every step. CPU is that of all nodes, from their start.

### Twenty machines, sites 20 ms apart

The targets were a turnaround of 3.0 s, or 1.25 times the floor, and a receipt p99 of 2.4 s. The floor was 2.92 s, with an upload p99 of 2.20 s, in one run. **Both targets are missed.**

| Build, in the order of the runs | Receipt p99, s | Published, s | Turnaround, s | CPU, s |
|---|--:|--:|--:|--:|
| Batches without the new close, traced | 3.01 | 3.12 | 4.45 | 893 |
| 0.2 | 2.51 | 3.10 | 4.13 | 714 |
| `82b907e`, traced | 2.66 | 3.29 | 4.61 | 813 |
| `82b907e`, profiled; one history was fetched too early | 2.40 | 3.18 | | 799 |
| `260198b` | 2.88 | 2.90 | 4.43 | 865 |
| 0.2 | 2.70 | 3.02 | 4.93 | 753 |
| `260198b` | 2.92 | 3.06 | 4.58 | 939 |
| 0.2 | 2.62 | 2.95 | 4.43 | 762 |
| `260198b` | 2.41 | 2.82 | 4.21 | 872 |

The turnaround is level with that of 0.2, and the CPU time a fifth higher. The missing link-time optimization may explain part of that; it was not measured.

At this distance consensus was never the limit. In the traced run of `82b907e`, the time went as follows:

| Step | Ends after the deadline, s |
|---|--:|
| The last honest receipt, after an upload at 25 Mbit/s | 2.2 |
| The wait for nine dead uploads | 2.6 |
| The seal has a majority | 2.7 |
| Unmasking starts | 3.1 |
| The certificate has a majority | 3.3 |
| 99% of the banks hold the model | 4.6 |

A later trace showed that storing the list of participants, 24 MB, takes 0.2 s before unmasking. Storing it while the set may still grow would hide that, but a slow trickle of
acceptances would then write and cache a list for each. It was left as it is.

### Other conditions

| Condition | Build | Receipt p50; p99, s | Published, s | Turnaround, s | Target, s |
|---|---|--:|--:|--:|--:|
| Sites 80 to 220 ms apart | 0.2 | 3.44; 5.34 | 6.6 | 7.8 | |
| | `82b907e`, traced | p99 37.6 | 21.1 | 22.5 | |
| | `da6b0ec`, traced | 1.90; 3.38 | 4.3 | 5.7 | 4.5; p50 2 |
| The leader's site is killed 3 s before the deadline | `da6b0ec` | p99 2.47 | 6.3 | 8.0 | 5 |
| The next round | `da6b0ec` | p99 2.90 | 2.3 | 3.7 | 3.5 |
| Eight machines | 0.2 | p99 113 | 100 | 102 | |
| | `82b907e` | p99 46 | 29 | 31 | |
| | `da6b0ec` | p99 51 | 33 | 36 | 4.5 |
| The same, with a further ingest node beside each coordinator | `82b907e` | p99 57 | 43 | 45 | |

Release 0.2 had taken 6.7 s after a site's loss, on other machines. The likely cause of the longer time is the wait of 5 s for silent banks after a failure of the service, which dead uploads also get.
That was not confirmed. The floor was not measured on eight machines.

### A collapse between distant sites

`82b907e` moved a copy to another site once it lagged by 400 ms, if any partner had lagged less. At a round trip of 200 ms, TCP's slow start alone exceeds that, and a partner
that had never been measured counted as fast. Nothing limited the restarts of a copy, the service spent 1,278 s of CPU instead of 865, and the second copy came 20 s late at the 95th percentile.
`da6b0ec` allows five round trips, compares with the median, and moves a copy once at most. No run on one machine had shown this, since its proxies have no slow start.

### Discarded

One run with `duration_s = 70` was invalid, because the banks could not prove in time.

## Figures of release 0.2 that were not measured again

### Four sites and distant banks

In `wide_area.toml`, four sites are 20 ms apart. Banks have links of 25, 100 or 1,000 Mbit/s and round trips of 120, 60 or 20 ms, and nine of them die mid-upload.

| Condition | Receipt p99, s | Deadline to publication, s | Turnaround, s |
|---|--:|--:|--:|
| `wide_area.toml` | 3.0-3.1 | 2.7-2.9 | 8.1, 10.7, 11.4 |
| The same bytes over plain TCP ([the floor](../docs/simulation.md#the-floor)) | 2.7 | 2.0 | 6.8 |
| With a compact step of 4 bits | 3.1 | 2.8-2.9 | 4.3, 4.3 |
| The leader's site is lost 3 s before the deadline | 3.3 | 5.8 | 11.0 |
| The next round, without that site | 3.0-3.1 | 2.8-2.9 | 7.2, 7.5, 7.8, 9.5 |

The slowest banks need 2.4 s to upload, which sets the time of publication. Delivery takes the rest. In the two slow runs of `wide_area.toml`, the hypervisor took over 40% of the
CPU time of one bank machine, and its 188 banks set the 99th percentile. On a typical bank machine, 95% of the banks held the model after 6.4 to 6.7 s in all three runs.

### One site

`full_size.toml` has three coordinators, and no limit on the banks' links.

| Condition | Receipt p99, s | Deadline to publication, s | Turnaround, s |
|---|--:|--:|--:|
| A LAN | 1.5-1.7 | 0.3-0.7 | 5.0, 5.1, 5.3 |
| A LAN, with a compact step of 4 bits | 0.9 | 0.3-0.6 | 1.7, 1.9, 2.1 |
| Banks are 80 ms away | 1.0-1.3 | 0.6-1.2 | 5.1, 5.6, 5.7, 6.1 |
| The same, and 13 banks die mid-upload, the last about a second before the deadline | 1.4-2.5 | 2.9-3.1 | 7.5, 8.3, 8.4 |
| 80 ms; the leader, 4 ingest nodes and a verifier are killed 3 s before the deadline | 1.8-1.9 | 3.8-4.7 | 10.3, 11.4 |
| The next round, without those nodes | 1.6-2.1 | 1.0-2.7 | 6.7, 7.9 |

### Four machines

Four 8-core machines that each run a coordinator and a verifier, without ingest nodes, are too few for this burst here. Each must receive 290 MB/s and forward half of that, and
uploads queued although a third of the CPU was idle. Two runs on a LAN accepted every honest bank, and published after 15 and 40 s. The first had a turnaround of 27 s; the second was stopped before its delivery.

### Distant sites

Keep the sites within tens of milliseconds of each other. With 350 ms between them, banks up to 250 ms away and 1% loss, one run of `wide_area.toml` still accepted every
honest bank, but receipts took 14 s at the median, and the round was published after 41 s.

