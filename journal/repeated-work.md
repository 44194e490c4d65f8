# Repeated work, and a leader that is late

## Problem

On saturated CPUs, release 0.5 [fell to 29 to 65%](flow-control.md#the-overload-matrix) of its peak, and its leader resigned without a fault. A review found five loops by reading. Each took a queue for a failure, and answered with more work:

| Loop | In 0.5 |
|---|---|
| A late leader | It took no heartbeats, so every node looked silent. Three separate corrections each covered one consumer, and none helped while the leader's own heartbeat arrived. After 3 s, every node failed every upload |
| Resignation | A successor stayed only if the last view that it had received showed its predecessor as late, and then for 60 s |
| Verdicts | A holder gave up after 0.5 to 1.1 s. Both verdicts and all claims were then repeated under leases, which expired after 0.7 s |
| Claims | The hedge delay ended at 1.5 s, and a call after 5 s, however steadily the key holder worked |
| Headers | A slow log got each commitment up to three times |

## Decisions

| Question | Choice | Rejected, by reading |
|---|---|---|
| When is the leader late? | While no majority of the voters has sent it a heartbeat for 500 ms. That covers a lost lease, a starved process, a full link and a new term with one rule, and outsiders cannot stop the clock for good without stopping Raft | The probe of late threads: anyone can fill the queue of handshakes. The lease alone: Raft's messages have their own connections. No heartbeat at all, as before: its own needs no link |
| Who reads that clock? | Whatever blames a node: the view, the detector, the folds and the lost bodies | Every timer: what excuses a bank, or stops round time, must use the real age of a heartbeat |
| What does a new leader count at once? | The previous leader's silence and that of its site, as before. The others start at 0, with the previous allowance | Starting all at 0: a lost site would be found 0.5 s later. Counting `Unknown` as up: 2 s later |
| When may a successor resign for late answers? | After 60 s, which start again whenever its answers are late in the same round. Each coordinator remembers the resignation that it has accepted | Strictly once per round: a round can last a day. The view as the carrier: a late leader's views do not arrive |
| May the first leader resign when its CPU is saturated? | Only if another voter has half an idle core. If the leader is really slow, the others become idle | Comparing its idle CPU with the others': a throttled process has an idle machine |
| When is a verdict or a claim overdue? | `WorkerProgress`: no earlier request was completed for 1.5 s, or it has taken four times the median | Progress alone: one slow verifier would set the pace of every site that copies to its holders. The median alone: a worker that dies in an overload would be awaited for four times the queue |
| Which queued proof is not handed over? | One that is overdue within half of the least timeout | Handing over all: a site that is slower than the median would verify only proofs that nobody awaits |
| When is a copy of a header answered? | When its original is applied. If that fails, the copy is proposed | Matching by id: a coordinator that drops the commitment would displace an honest one |

Deleted: `discount_own_delay`, the correction in `is_known_down`, the recovery time of `BodyWait` (it still judges no holder while no majority calls), `has_late_predecessor`, `latest_start`, the cap of the claims' hedge, `CLAIM_CHECK_TIMEOUT`, `COMMITMENT_COPY_COUNT`, and `ClaimClient::late_at`, which was a judge of its own.
The 2 s that an overload of the coordinators adds to a verdict's timeout stay, since the view with the median is then late too.

Key holders are also ordered by idle CPU, with a random threshold. One machine cannot show the gain, which a review estimated at 12% of the slowest coordinator's CPU with a site lost.

## Measurements

**The target of 85% of the peak is missed, and these changes show no gain in it.** These are release builds, side by side on five cores each, with one run per load. All runs were valid, and every bank got its receipt.
`all_cpu.toml` had not ended after 330 s with either build.

| Receipts per second, at about 13, 2.5 and 1 times the capacity | `9b24f9ba` | `519adf51` |
|---|---|---|
| `coordinator_cpu.toml` | 156, 127, 186, with one election | 149, 130, 183, with none |
| `verifier_cpu.toml` | 188, 181, 192 | 161, 221, 195. The first run's alarm named the network instead of the verifiers |

Each figure below is one run with 1,000 banks, on two cores of a machine at a load average of 50 to 85, and every run was invalid because the banks fell behind their schedule.
The old code is a release build and the new one a development build, so the rates do not compare. Without repetition, 2,000 proofs are verified.

| Workload | Proofs verified: before, after | Resignations | Receipts per second | Banks without a receipt |
|---|--:|--:|--:|--:|
| `verifier_cpu.toml` | 3,985; 2,908 | 1; 0 | 16; 12 | 2; 0 |
| `coordinator_cpu.toml` | 2,951; 2,805 | 1; 1 | 66; 39 | 0; 1, as `late` |

So much work is still repeated on such a machine, and the first resignation can still happen; neither was diagnosed. Both versions raised `slow_coordinator` and `no_leader`.
The decisions are asserted in pure tests. The overload simulation still has no claims, leases or late leader.

## Costs

- A leader that takes heartbeats only in turns finds a dead node after three of them.
- A node outside the previous leader's site that dies during an election is down after 1.5 s and the allowance, instead of 1 s.
- A second leader whose link is thin within 60 s of a resignation stays until the round ends.
- A key holder that sends heartbeats but checks no claims costs each batch that asks it one hedge delay. `late_at` spared the batches of the next 1.5 s.
- A call to a hung key holder ends after 10 s instead of 5 s, which delays only an `unverifiable`.
