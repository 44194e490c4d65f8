# Flow control

## Problem

Past saturation, release 0.4 (`fe113f88`) takes slowness for failure, and its reactions add load. In `workloads/overload.toml`, 600 bodies arrive three times as fast as the links take them.
On three cores, with `duration_s = 110` so that the banks can prove in time, the round was **aborted**: 50 banks were accepted, and 404 got `body_missing`.

The logs show the order. Every upload is admitted at once, so about 150 connections and their copies share each link. A message then waits for one turn of each, which is over a second.
Banks take that for a stall, and call further nodes: 6,058 calls for 600 bodies, 2,811 of them to coordinators. Each cancelled call leaves its socket buffers on the link. Late copies put nodes out of the ring, which hand over their uploads.

## The simulation

`crates/proofgate-core/tests/overload` runs one burst in steps of 20 ms, on machines with an inbound link, an outbound link, a CPU and a disk. Flows get max-min fair shares, and a message or a sync waits for one quantum of each flow at a saturated resource.
A round of 480 banks takes about a second.

| Real code | Simulated | Left out |
|---|---|---|
| `ResumableUpload`, `CopyCalls`, `Partners` (moved to `proofgate_core::flow` for this), `Placement`, `CoordinatorDelays`, `Handover`, `RoundDriver`, `FoldScheduler`, `AcceptanceQueue`, and `ClusterState` with signed evidence | Bytes, statuses, heartbeats and polls; the flags of a heartbeat; the transfers and timeouts of a fold; Raft as the timing of a commit and of an election; a verifier as a queue | The memory budget, test transfers, a bank's reconnections, the commit of a header, the second verification path, small bodies, and all that follows the seal |

Its results for the mechanisms of 0.4. *Efficiency* is the time that the scarcest resource needs, divided by the time from the start of the burst to the seal.

| Scenario | Turnaround, s | Efficiency | Bytes per body | Copies on coordinators | Elections |
|---|--:|--:|--:|--:|--:|
| That of `overload.toml` | 26.8 | 0.86 | 1.89 | 797 | 1 |
| The same, in 3 s instead of 12 | 36.2 | 0.86 | 2.08 | 583 | 6 |
| Links, 1.25 times overloaded | 8.5 | 0.82 | 1.57 | 430 | 0 |
| CPUs, the same | 2.5 | 1.01 | 1.24 | 480 | 2 |
| Disks, the same | 46.4 | 0.38 | 14.68 | 460 | 0 |
| Verifiers, 1.25 to 10 times | 6.1 to 26.8 | 0.99 | 1.00 | 0 | 0 |
| Cloud disks and a site lost, 2,400 banks | 7.3 | 0.94 | 1.00 | 0 | 0 |
| 20,000,000 parameters: a site lost; its links at 10% | 1.0; 4.8 | | | | |
| The same with three dead uploads | 86.5 | | | | |

It reproduces the reactions, in the order of the logs, and the 87 s of a dead upload. It does not reproduce their whole depth: no bank is refused, where the real run refused most, and the cloud disks only raise a false `slow_coordinator`, where eight real machines took 61 to 98 s.
So a scenario that passes here is no evidence that the service does; one that fails here is a bug.

Wrong guess: that hedges cost little, since they send nothing before their node answers. Without the 512 KiB that a cancelled call leaves in its socket buffers, the first row had an efficiency of 0.97 and 1.30 bytes per body.

## Admission

A node must admit few uploads when it is the bottleneck, and hundreds when the banks' links are. It knows neither rate, and the rates of its uploads look alike in both cases. What differs is the queue, so `Admission` limits the uploads by the measured queueing delay,
as TCP Vegas limits a window. Banks cannot fake that signal without really saturating the node, and a slow or hostile bank that holds a grant causes no delay, so the limit just grows past it.

| Step, in the simulation at 1.25 times the capacity | Links | Disks | CPUs |
|---|---|---|---|
| Release 0.4: efficiency, bytes per body, copies on coordinators | 0.82, 1.57, 430 | 0.38, 14.68, 460 | 1.01, 1.24, 480 |
| Admission alone, with the first guard below | 0.85, 1.18, 419 | 0.60, 1.69, 463 | 0.84, 1.06, 123 |
| With the second guard, and a node of the usual capacity is never slow | 0.92, 1.00, 0 | 0.87, 1.00, 0 | 0.82, 1.00, 1 |

Admission alone was not enough. At the onset, one node's copies are 400 ms late a moment before the others', and it left the ring; the others then did too, and the bodies went to the coordinators. The floor of 30 MB/s for a *busy* node did not apply at 12 MB/s.
Now each node reports its *capacity*, its rate when it was last saturated, and the comparison is relative.

A delay can have other causes, such as a change of route. A limit that then stays low is worse than none:

| Guard | Turnaround of 600 banks on 4 Mbit/s, with 200 ms of unrelated delay; 2.1 s without |
|---|--:|
| Grow again when shrinking has cost 15% of the rate, as BBR probes. The delay lasted for the whole run | 67.9 s: the rate is averaged over a second and includes copies, so each cycle shrank the limit by as much as it grew |
| Count the delay from its lowest value since the node was idle, and make what remains at the lowest limit that value. The delay begins in mid-burst, since an earlier one never counts | 3.8 s |

Not built: pausing the newest uploads instead of waiting for completions (their credit is already granted, up to the whole body), and the delays of the existing polls as the signal (they are 2 s apart while a coordinator drops packets).

A bank's first 120 KiB no longer go with its call, which costs a large body one round trip. After a restart, hundreds of banks would send them at once, past any admission.

**Blame for a late copy.** With a site's disks at 1%, a round of 20,000,000 parameters took 17.4 s against 1.0 s with the site lost. Two late copies between healthy nodes had explained the slow node's one as well, so it returned to the ring, and got a copy that could not move again.
An end whose capacity is under a quarter of what the other end stores is now blamed first: 1.8 s. At 3% the round still takes 7.0 s.

## Measurements

Real processes on three cores of a busy machine, with default settings. Release 0.4 is a release build, and the new code a development build. There was no time for three runs of each.

| Workload | Release 0.4 | With admission and leases |
|---|---|---|
| `overload.toml` with 200 banks in 7 s, on 50 Mbit/s. The links need 22 s from the start of the burst | One run: turnaround 139 s, 3.7 GB sent in 48,955 calls, and for a while no leader | Two runs: 21.9 and 21.6 s, 0.27 GB in 200 calls, every bank accepted, and no alarm but `ingest_saturated` |
| `overload.toml` with `duration_s = 110` | One run: aborted, with 404 `body_missing` and 146 `late` | One run, before the last two changes: 35.6 s, 0.86 GB in 631 calls, and **7 honest banks `late`** |
| The 200 banks with `disk_mib_s = 6`. The disks need 22 s | It has no such key | 38.2 and 28.1 s, 0.27 GB, every bank accepted, and a **false `unreachable_from_banks`** |
| One dead upload of four, 8,000,000 parameters | Not run | Awaited for 13.9 s; for 22.9 s while two other clusters shared the cores |

The seven late banks sent their headers 0.7 to 1.5 s before the deadline, when 600 banks open their spare connections. Five of their upload calls, to other nodes, stalled at the same time, so the banks' processes probably lacked CPU. That is not proven.

The disks miss the target. The data was on a tmpfs, so writes were buffered and only syncs waited. A sync's delay is a sawtooth, and a node whose uploads wait for a partner's disk sees none of its own; both let the limit grow, and syncs reached 4 s. A node then stops its statuses after 750 ms, and waiting banks call others.
The simulation models direct writes, and missed this. A partner's delay should count toward its senders' limits, and a disk that is only slow should not stop the statuses.

`simulate --random 14` (links of 2.5 Mbit/s) passed once and refused an honest bank once. With the [resumable upload](resumable-upload.md) it passed in one further run, so the refusal is still not diagnosed. Seed 21 (disks of 0.4 MiB/s) and `thin_links.toml` still exceed the checker's limit for a stall.
In the simulation, 500 random seeds refused no live bank and sent at most 1.1 times the bodies; five had an election, and one put a copy on a coordinator.

With `c320c301`, a release build on 32 idle cores, `overload.toml` took 26.5, 26.9 and 28.2 s, with all 600 banks accepted.

## The overload matrix

`benches/service/overload.py workloads/overloads/*.toml`, with an optimized build of the changes of [`82880570`](cpu-overload.md) before its last rebase. Each workload had five cores of a machine at a load average of 30 to 80, and most runs shared those with the tests.
The rate is receipts per second, from the first send to the last receipt, so one late receipt lowers it. The load is relative to the best rate of its series. The highest load has three runs for the CPUs, and every other figure one.

| Scarce resource | Load | Rate | kB sent per bank | Elections | Banks without a receipt | Before, with `5b340fdb` on idle cores | 0.4, at the highest load |
|---|---|---|---|---|---|---|---|
| Links | 8.8 | 22.6 | 338 | 0 | 0 | 22.1 to 23.5 at loads of 1.2 to 8.6 | 18.1; 2.3 times the bytes |
| Disks | 1.25; 3; 23 | 25.4; 27.8; 28.5: 89% or more | 61; 60; 64 | 0 | 0 | Not recorded | Not ended 130 s after its start |
| Ingest CPU | 0.8; 2; 13 | 149; 188; 123, 179, 147: 65% or more | 42; 55; 61 to 63 | 0 | **5, in one run** | 148 to 210; 4 banks in one run | 173; 2.2 times the bytes |
| Verifiers | 0.5; 1.3; 10 to 14 | 90; 179; 77, 263, 186: 29% or more | 42; 42; 46 to 48 | 1 in 5 runs | **13, in one run** | 62 to 350; 4 banks in one run | 192 |
| Coordinators' CPU | 1.25; 3; 18 | 111; 95; 142, 126, 130: 67% or more | 52; 76; 54 to 55 | 1; 1; 0 | 0 | 43 to 72 from a load of 2.4 on; up to 6.6 times the bytes; 1 to 3 elections each | Not ended 130 s after its start |
| All nodes on one core | 33 to 41 | 61, 63, 76 | 49 to 58 | 0, 2, 1 | 0 | **545 to 959 of 3,000** | Not ended after 70 s |

Only 0.4's rows for disks and coordinators are new. A bank sends 42 kB without an overload, handshakes included, so only the verifiers come near the target of 1.1 times that.

| Miss | Cause |
|---|---|
| 13 and 5 banks `late` | No coordinator was overloaded for long: the first deadline was not extended, and the second round closed 0.6 s after its own. The banks' processes, of 500 banks each, shared four cores with the other nodes and the tests. The 13 were among the last senders, and their timers fired 0.5 to 0.7 s late; those of the 5 fired 0.2 to 0.4 s late. A header needs several such turns. That these headers had not left their banks is not proven |
| Elections | In the three runs of coordinators and verifiers, the leader resigned as slow. Its answers were late before two sites had late threads, so it looked like a slow node. The run at a load of 3 then fell to 67%. The logs of the other three were not read |
| The verifiers' rate | Not measured. The fallback verifiers, which add the coordinators' cores, did not start in the run with 77/s, and did in those with 179 and 186/s |
| The ingest nodes' rate | In the run with 123/s, a coordinator's handshake with an ingest node timed out after 3 s, and folds were repeated |
| Bytes | A counted run of the coordinators' CPU, with 55 kB, had exactly one upload per bank, and 6 dials. The other rows were not counted |
| False alarms | `unreachable_from_banks` in three runs of the ingest CPU; `slow_coordinator` in three and `fast_clock` in two runs of the disks and of all nodes. Not diagnosed |
| No alarm | `deadline_extended` names the CPUs, and `ingest_saturated` the links. None named the disks or the verifiers, and one run of five the ingest CPU: that alarm needs a queue of 10 s |

| Other target, with `5b340fdb` on idle cores | Three runs | 0.4, one run |
|---|---|---|
| `full_restart.toml`: from the restart to the first receipt; to the last of 3,000 | 3.3, 1.5, 1.8 s; 4.7, 4.1, 4.4 s | 2.4 s; 3.5 s |
| `slow_nodes/follower_site.toml`; its dead twin | 2.03, 1.98, 2.03 s; 0.75, 0.72, 0.73 s | |
| `simulate --random`, 74 seeds from 2000 and 3000 on two cores each | 73 passed; seed 3025 was stopped by the benchmark's time limit | |

With the 3,000 banks and the nodes of a development build on four cores, the restart refused 2,913 banks. The banks' own processes were saturated by 240,000 refused dials and their debug log, and delivered three headers in 10 s.

Seeds 14 and 21 passed once each, 21 with two resignations. 1,000 seeds of the overload simulation passed. 10,500 new seeds of the other simulations found [seven failures](bugs/open-simulation-seeds.md).

## Random rounds

`simulate --random` ran 528 new seeds, from 5000 and from 6000, with the release build of `a14c2c1f` on shared cores. 524 passed. In three, a bank fell behind its schedule, which makes a run invalid.

**Seed 6042 broke a promise.** An honest bank got `body_missing` while banks reached no ingest node, and nobody reached the leader. It did so again in two of three runs, and in one of two with `8cf81ef4`. The cause was not found.

## What remains

1. **Finish before starting.** No link has priorities, and only handshakes and a coordinator's threads for banks yield the CPU. With large folds, that [collapses](bugs/open-overdue-folds-cause-uploads.md).
2. **Saturated CPUs** miss their targets, above.
3. **Thin links** still [exceed the checker's limit](bugs/open-thin-links-stall-a-round.md#open) for a stall.
4. **Less code.** The replacements were larger than what they replaced. There are about 220 `Duration` constants.
