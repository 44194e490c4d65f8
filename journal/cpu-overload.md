# Overload of the CPUs

## Problem

With all twelve nodes on one core (`workloads/overloads/all_cpu.toml`), 18 to 32% of 3,000 honest banks were refused. With the four coordinators on one core, the rate fell to a fraction of its peak, and leaders resigned.

The runs below are of optimized builds on five cores of a busy machine: one for the starved nodes, four for the rest and the banks. Each row is one run. A temporary counter gave the calls of each RPC, and `/proc` the CPU time of each thread.

## Why banks were refused

| Refusal | Cause | Fix | Test in `scenarios::outages` |
|---|---|---|---|
| `late` | The extensions ended at one round duration, 16 s, while the headers were still in the service's queues. The 10 minutes applied only to bodies | The round stays open while the overloaded coordinators log or decide submissions | `overloaded_round_stays_open_while_submissions_advance`, `overload_delays_the_deadline_and_the_bodies_by_ten_minutes_in_all` |
| `body_missing` | Found by reading. One ingest node with late threads has no backlog, since the uploads have not reached its queue. The other nodes told its banks to wait, and their window ran | Late threads of an upload target stop the window | `overloaded_upload_target_pauses_the_window_of_a_bank_that_polls` |
| Both, in the workloads of ingest nodes and verifiers | The simulated banks lacked CPU. They had not finished proving when the burst began, and 47 and 235 of 2,000 started over 1 s behind schedule. The three `body_missing` of one run were of processes that took 8 s to read any answer | The three workloads have 24 s instead of 16 | |

The logs of the two earlier runs that left 4 of 2,000 without a receipt are lost, so which of the last two rows explains them is not known. With 24 s, two of ten such runs still had [late banks](flow-control.md#the-overload-matrix).
The three tests fail without their fixes, and so does the transport's test of the order of handshakes.

| Bound on the wait | Verdict |
|---|---|
| Ten minutes of any overload | Outsiders can flood a coordinator with handshakes, and would hold every round that long |
| While handshakes or headers are queued | The same: a queued handshake is not authenticated |
| **While a submission was logged or decided within 10 s** | Chosen. Only enrolled banks have submissions, three each. Hostile banks can still use the ten minutes, as they could with the body window, so both share them |

The limit on extensions is replicated state and has not changed. The leader withholds the deadline entry, as after an outage.

## Why the rate fell

The leader's two workers get a fair share of a saturated core: 5% among 40 runnable threads. Every receipt waits for them, so whatever else runs takes its time from the throughput.

| Build | Coordinators on one core: rate, elections, kB per bank | All nodes on one core |
|---|---|---|
| Before | 34/s, 2, 345; 91/s, 1, 58 | Not ended after 120 s |
| Before, with niceness 10 for banks and 19 for handshakes | 62/s, 0, 82; 2 `late` | 1,622 `late` |
| The deadline waits; handshakes follow other work; banks back off; batches 100 ms apart | 77/s, 1, 106 | Closed after 114 s |
| The same, with niceness 10 and 15 | 90/s, 0, 55 | |
| The same, with niceness 5 and 10 | 124/s, 0, 56 | All accepted, in 91 s |
| Niceness 5 on coordinators only; rare statuses for small bodies; longer polls | 134/s, 0, 55 | Not ended 100 s after the deadline, with two elections |
| The view announces the overload, and silence may last 4 s longer | See the [matrix](flow-control.md#the-overload-matrix) | All accepted, in 50 s |

The rows from the fourth on have rounds of 24 s in the first column. No change was measured alone.

- **Dials.** A ping that was 100 ms late, a spare connection before the deadline and each hedge opened a connection: 6 to 19 per bank. A withdrawn one still costs the server 0.15 ms.
- **Statuses.** All uploads were admitted before the first delay was measured, and each then got four statuses per second while it waited for its header. That took half a core.
- **Errors.** A coordinator whose peers answered late sent its banks away, and each then called all four: 32 polls per bank.
- **Heartbeats.** The leader answered after more than 2 s, so no heartbeat completed, although it did the work of each. The allowance for queues is the median delay, which the followers kept low.
  Ingest nodes then counted as cut off and failed their uploads, and the leader resigned since nobody seemed to call it.

**Wrong guess.** That a priority for Raft would be enough. At niceness 10 no leader was lost, but the nodes' runtimes spent 80% of the core on batches of one body and on hedges, and the banks' threads got 4%.

**Rejected.** Taking `is_busy` as the sign of an overload. A leader with a slow disk makes every coordinator's headers slow, and would never resign. The sign is late threads at two sites.

**Not built.** A lower priority for the ingest nodes' threads for banks. They receive and project large bodies, and the effect on the real round was not measured.

## Cost

During an overload, a dead node is detected 4 s later, and each batch waits up to 100 ms. A hacked site that claims late threads needs only one honest site with late threads to cause that.

A review found that the probe of late threads includes the queue of handshakes, which anyone can fill. So a flood at one ingest node now stops the window of a bank that polls without its body, for 10 minutes; before, that took most ingest nodes.
It stays, since honest banks wait in that same queue and would be refused.
