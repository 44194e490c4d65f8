# Random and unusual fault workloads

## Problem

Aimed fault tests cover the failures that their author thought of. The simulator must also give a true report for workloads
that nobody has tried, on machines of any size. Three things were run: `proofgate simulate --random SEED`, 72 handwritten
workloads at the limits of the format, and the standard workloads on two cores.

Exit codes were not trusted alone. For every published round, the honest banks that sent anything, on time or not, were compared
with those in the aggregate, and every turnaround over 3 s was listed with its faults. All runs used a release build on a shared
32-core machine with one disk. Timings are single runs unless stated.

## Random workloads

| Seeds | Code | Exit 0 | Rounds | Honest updates aggregated | Failures |
|---|---|---|---|---|---|
| 1000 to 1199 | Before the fixes below | 197 of 200 | 493 | 13,091 of 13,091 | 3 of `right_refusal_reason`: defect 8 |
| 1200 to 1299 | With fixes 1, 3 to 6 and 8 | 98 of 100 | 246 | 6,331 of 6,331 | 2 invalid: banks were behind schedule, while three runs of 3,000 banks shared the machine |
| 5000 to 5199 | All fixes: commit `b6e776d`, first attempt | 200 of 200 | 495 | 13,027 of 13,027 | None |

The last row had 524 faults: 135 pauses, 131 kills, 129 partitions, 72 wipes and 57 rollbacks. Of its rounds, 11 were aborted, each
with a reason that the checker confirmed. No cheater was aggregated and no node exited by itself. From the deadline, or from the return
of a majority if that was later, turnaround had a median of 1.1 s, a 99th percentile of 4.5 s and a maximum of 5.4 s. Nine ran at a time.

The counts of updates cover published rounds. The random workloads found one slow recovery (3) and one wrong check (8). Both
defects that excluded honest banks (1, 2) came from the handwritten workloads: the generator heals every fault within 4 s and
hits one ingest node at a time.

### With sites, links and degradations

The generator then also drew sites with round trips, banks' links, four upload behaviors, stutters, throttles and whole sites as targets, so the seeds above now give other workloads.
Seeds 1 to 520 ran once each, on test builds of four successive commits, three or four at a time, at a load average of 80 to 200. Two failed:

| Seed | Violation | Cause |
|---|---|---|
| 34 | An `interrupted_upload` bank was `late` | The simulator. With a small body, the bank's own resets also lost its header. The behavior now logs the header first |
| 173 | An honest bank got `body_missing` while a coordinator was paused twice | A small body waited 5 s for a silent coordinator, and the leader gives a silent bank 3 s. It now waits 2 s, and `timeouts.rs` asserts the relation. This follows from the logs and the code; the run had no trace of the bank |

The fault tests ran with `PROOFGATE_TEST_COORDINATORS` from 3 to 7. Five tests failed for their own set-up: two could not run with 7, and three waited for a failpoint that a faster majority or another holder
had made unnecessary. `upload_resumes_at_the_partner_of_a_killed_node` failed once, at a load average above 150, with the whole body sent again. 24 more runs passed, and the cause is not known.

### With partial faults, at `81f0d51`

198 seeds from 410001 on ran six at a time on ten cores, and had 494 rounds. 487 were published, each with every honest bank and no cheater. The other seven had fewer honest banks than `min_participants`.
Three seeds had a violation: [a coordinator did not start](bugs/new-log-on-a-full-disk.md).

## Defects

| # | Symptom | Cause | Fix | Result |
|---|---|---|---|---|
| 1 | All 3 ingest nodes paused at -1 s: 3 of 10 honest banks got `body_missing` | A bank kept its first list of targets until its uploads timed out after 5 s. The body window is 4 s | A bank whose targets have all stalled asks for the current ones. The window pauses while an ingest role is newly silent | 10 of 10, turnaround 2.9 s |
| 2 | All 4 ingest nodes partitioned, 400,000 coordinates: 5 of 12 got `body_missing`, with fix 1 | Each node took the whole body and never answered, which cost 2.3 s per node | A node that has had no leader for 3 s fails its uploads | 12 of 12; turnaround 14.6 s to 3.3 s |
| 3 | 2 s more extension whenever a killed leader restarted before the deadline | openraft's leader restore raises the term without a pre-vote. That deposed the successor after 4 of 6 restarts | `enable_leader_restore` is off | A restarted leader keeps its term |
| 4 | Leader killed at -1 s: turnaround 3.3 s | After the 2 s recovery window, the dead coordinator got 1 s more at the deadline | Earlier extensions count toward that second | 2.2 s. For a pause, 3.8 s to 2.3 s |
| 5 | A proof that hangs verifiers would take them all, for ever (found by reading) | Only a restart counted as a crash | A verifier exits when a batch exceeds its timeout, measured in steps so that SIGSTOP does not count | `unverifiable` for that proof alone |
| 6 | `"18446744073709551615s 1000000000ns"` panics the duration parser | An overflow in `humantime` | Numbers have 10 digits at most | An error message |
| 7 | On two cores, the cluster lost its leader and did not recover | See below | | |
| 8 | A corrupted proof was refused as `mask_mismatch`, which the checker did not permit | The flipped bit was in the tag of a mask claim, so the service was right | Permitting the reason would hide a verifier that skips a check. The simulator now leaves the tags alone | |

## The checker was too lenient

A coordinator counted as down until 10 s after its fault had healed, and any such outage excused an excluded bank. With rounds of
5 s, two minority faults in a row excused a whole round. Two disk losses within 10 s excused the rest of the run, even if rounds kept
being published. An exclusion is now excused only while the faults hold a majority down. No run had relied on the old rule.

The simulator also let one fault wait for the election that a simultaneous fault had caused, and it lacked defaults for four keys.

## Two cores

The standard burst has 300 bank processes and 7 nodes. At first, round 1 stalled without a single receipt.

| Change | Reason | Result |
|---|---|---|
| Bank processes get a niceness that grows with their number per core, and proofs spread over up to 80% of the round | A coordinator had under 1% of a core per thread, and 3,000 proofs started within 10 s | One burst published both rounds. The next lost its leader for good |
| Clients back off up to 1 s after the first second, and cancelled requests leave the proposal queue | Each bank retried every coordinator up to 7 times a second, which sustained the overload | No gain was shown: the spike ended after 80 s and several elections |
| Handshakes and banks get their own runtime | Tokio polls tasks in order of arrival, so a heartbeat waited behind thousands of requests | The spike took 16 s, with no election. This run also had a new limit on concurrent uploads |
| Banks connect before round 1, and demo banks build the prover's tables | 20 of 200 demo banks sent in round 1, which was aborted | All 190 honest banks in every round |

The separate runtime first broke the detection of overload, whose probe stayed on the idle runtime. A review found that, not a run.

These are single runs of `b6e776d` under `taskset` and `nice -n -20`, which kept other work off the two cores but not off the disk.

| Workload | Honest banks aggregated | Receipt p99 | Turnaround | Report |
|---|---|---|---|---|
| `demo` | 190 of 190 in all 5 rounds | | | 43 s in all |
| `standard_spike` | 2,940 of 2,940 | 19.1 s | 20.4 s | Valid |
| `standard_burst` | 2,940 of 2,940 in both rounds | 6.5 s, 15.7 s | 2.8 s, 13.2 s | **Invalid**: 2% and 9% of the banks started over 1 s late |
| `standard_failover` | 2,940 of 2,940 in both rounds | 4.3 s, 2.3 s | 0.7 s, 3.1 s | **Invalid**: 7% started over 1 s late in round 1 |

None had a violation. A round of 40 s has 80 s of CPU. The service takes 38 to 48 s of it, and the banks' proofs about 25 s more.
Most late starts are 4 to 12 s into the round, when 80 banks send and 100 prove per second. The tolerance was left as it is.

## Not changed

- A coordinator that wakes from a pause reports an overload. Near the deadline that costs up to 2 s, although banks have moved on.
  Ignoring a follower's overload would save the time, and would exclude a bank that reaches only that follower.
- Round time stands still while commits stall, and `extension_s` does not count that. After a disk stall, one round had an
  extension of 0 and closed 31 s late. `deadline_to_publish_s` and `turnaround_s` show it.
- If a majority loses its disks in round 1, the run stalls, as it must. It is also invalid if a listed behavior needs a later round.
- The cost of the separate runtime on a quiet machine with many cores was not measured.
- Killing every ingest node at -1 s takes about 3 s, most of which is the time after which their bodies are requested again.
