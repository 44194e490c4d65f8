# Recheck of the promises after the service speed work

This is a model check: a model that did not write the changes read them against [the promises](../docs/guarantees.md), ran fault
workloads and added tests. It covers the changes from c09b729 to 0cc3676, except the proof crate. Everything ran on 24 cores of one
shared machine.

## Random faults

Each seed ran once with `proofgate simulate --random SEED`, 8 to 12 at a time.

| Commit | Seeds | Valid runs | Faults | Published rounds | Their honest on-time banks | Violations |
|---|---|---|---|---|---|---|
| 0cc3676 | 70001-70200 | 200 | 518 | 492 | 13,388 of 13,388 | 0 |
| b512f21 | 70201-70260 | 60 | 157 | 137 | 3,853 of 3,853 | 0 |

Another 11 rounds were aborted, each with fewer honest senders than `min_participants`. No cheater was aggregated, no submission
went unanswered and no node exited.

## Failover at the peak

Three runs of `standard_failover` at b512f21 were valid and had no violation. Both rounds of each had 2,940 of 2,940 honest banks.
These are the figures of round 2, in which the leader and a verifier are killed.

| Run | Receipt p50 | p99 | Slowest | Turnaround |
|---|---|---|---|---|
| 1 | 15.8 ms | 1.08 s | 1.47 s | 2.43 s |
| 2 | 23.0 ms | 1.15 s | 1.34 s | 2.40 s |
| 3 | 18.1 ms | 1.06 s | 1.28 s | 2.44 s |

## One bug: hedges outlasted the body window

Reading found it; the random workloads did not. A response of 1.6 s extended every hedge delay of the next poll to 3.2 s, so the
poll reached a majority after 7.4 s. The body window lasts 4 s, and pauses for 2.5 s when an ingest role goes silent. With 3 of 7
coordinators paused, an honest on-time bank whose attached body was only in the memory of the first was refused as `body_missing`,
in 4 of 4 runs. Since b512f21, the delay between the second callee and the majority is not extended, so a poll reaches a majority
after 4.4 s. The effect on overload was not measured. With three coordinators, only the call to the third changes: it comes one
extension earlier.

## Risks from reading, not reproduced

| Risk | Condition |
|---|---|
| A poll is hedged after up to 4.2 s, and an unpaused body window is 4 s | After a slow response at the deadline, the bank's own path to its coordinator drops packets, and the body is not stored. The extension has since been limited to 2 s, which closes this gap |
| A masked update reaches a coordinator despite dedicated ingest nodes. The coordinator drops it | A `Session` sends before it has read any round information |
| Attached bodies use more memory than `upload_memory_mib` | Their budget is separate from that of uploads. It counts the expected length, while a chunk may have 16 MiB for 500 ms, one per bank |
| Nodes reconnect slowly, and deadlines are extended | The CPU is saturated. Nodes' handshakes and one overload probe run on the low-priority threads |

No caller of `AppliedState::wait_for` depends on the ledger or the clock of an open round. No existing test of the service was weakened.

## Tests

`faults::attached_bodies` has seven new tests and the client's `failover` module has five. They pass on two cores. Of 14 deliberate
defects in the code that they cover, 12 failed a test at once. The other two, a missing receive timeout and a missing check of the
body, were hidden by a retry and by the repair of bad copies, and fail since 12fabf8.

The crash tests at `body_received`, `body_stored` and `body_logged` on coordinators now usually take the attached path. Those on
ingest nodes still cover `Upload`.

## Not checked

Separate machines, power loss, the saturation workload, and the eviction of connections under load.

After the later changes to eviction, small downloads and the hedge extension, seeds 80001-80040 all passed on 167828c.
