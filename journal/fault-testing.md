# Fault testing

## Problem

Random faults rarely hit the instant between two steps, and a test that races a real deadline fails on a loaded machine for
reasons that say nothing about the service. We needed a crash at each named step, on real processes, with an exact result.

## Design

| Option | Result |
|---|---|
| The `fail` crate | Not used: it is configured at start-up or from inside the process, but a test learns which node leads only later |
| A file per failpoint, in directories named by an environment variable | Chosen: a test arms any running node, "once" is an atomic unlink across processes, and the node records that it fired |
| Long rounds, so that slow banks are on time | Not used: every test would last as long as the slowest machine needs |
| A failpoint that holds the leader's ticks | Chosen: a 300 ms round stays open until the test releases it |
| libfaketime for clock jumps | It installs, but the tests would need it on every machine. A 17-line preloaded library, built with the `cc` that Rust needs anyway, replaces it |

Placement is random and a majority does not wait for the slowest coordinator, so a step can miss a node in one round. The tests run
checked rounds until the failpoint has fired, and fail if it never does.

## Bugs found by reading the node

Each has a test. For the first seven, the test was also run with the fix taken out, and failed. The last one's test on real processes
passed before the fix too, since honest verifiers won the race at times; the seeded simulation lets the faulty one always ask first.

| Symptom | Cause | Fix |
|---|---|---|
| Honest banks are refused with `body_missing` when disks are full | A node that could not write still counted as an upload target, so coordinators did not take over and the body window ran | A node reports a failed write and gets no bodies for 5 s. With too few targets left, the window restarts |
| One node with wrong sums stalls the round for good | Recount `n` used the `n`-th holder of each body. The faulty node is the first holder of some bodies and the second of others, so it was in every recount; and the recounts ran out after `f + 1` | Each recount avoids one ingest role, in turn, without limit |
| A leader that can write its log but no blob never seals | Replication required the leader's own copy, in addition to a majority | Any majority counts |
| A holder whose disk hangs delays the round by 5 minutes | Its heartbeats went on, and the call had a fixed timeout of 300 s | The timeout is 3 s, plus the bytes at 50 MB/s, plus the time already spent |
| A wiped follower never rejoins if the leader's snapshot is corrupt | The read error stopped the leader, which then set its own disk aside: one voter of three remained | The leader takes a new snapshot from memory |
| A corrupt blob of a retained round stays corrupt, without an alarm | Maintenance checked only that the file existed | A failed hash check moves the file aside, so it is copied again |
| One bank can fill the upload memory, which pauses the body window | "One upload per bank" ended when the body was received, but the memory is held until it is stored | The bank's slot is held until then too |
| One verifier can grow the log, every view and the leader's memory | A fetch of an unknown body was logged as a loss; alarms and verdicts were kept at any size, under any node's name | Only a holder's loss is logged; alarms are truncated and attributed to their sender; a verdict has 128 KiB at most |
| One verifier can starve a submission by releasing it again and again | A release delayed the submission for all verifiers | The delay applies to that verifier only |

The review also found that one crash-looping verifier could have honest banks refused as `unverifiable`. The seeded simulation
of the state machine led to the same bug and its fix; see [deterministic-simulation.md](deterministic-simulation.md).

With these fixed, the tests on real processes found no further bug in the service. They passed at their first run, so we checked that they can
fail. Mechanisms were removed, several per build, and each test below was matched to its mechanism by its message.

| Removed | The test reports |
|---|---|
| The fresh Raft id of an empty disk | A receipted bank reads an empty list of outcomes |
| The comparison with the write counter | The same, after a rollback |
| The comparison with a peer's record of the counter | No `disk_replaced` alarm |
| The extension in a new term | An honest bank is `late` |
| The read barrier before a refusal | An isolated leader answers `wrong_round` |
| The digest check of a stored body | An honest bank gets `invalid_proof` |
| One vote per verifier | Honest banks get the forged verdict |
| The seal as the condition for a release | A mask sum is released in a closed round |
| The audit | A wrong model is published |
| The monotonic clock in ticks | A jump forward takes time from the round; after a jump backward it does not end |

## Mistakes in the tests

- **A wrong sum that was too wrong.** The failpoint first returned an empty sum, and the test passed without the audit: unmasking
  already rejects values out of range. It now flips one low bit.
- **A pause that came late.** On two cores, the paused leader's test once saw an honest bank refused as `late`. The failpoint sent
  SIGSTOP to its process, and Linux may hand that to another thread while the sender runs on, here far enough to commit the deadline.
  It now signals its own thread.
- **A follower that got no uploads.** On two cores, a failpoint in a follower's upload path once did not fire in 30 rounds, with no error in
  any log. A client keeps to the coordinator that answered it last, and small bodies go to that coordinator, so the likely cause is that
  hedged calls had moved every bank elsewhere. The tests now name each bank's first coordinator.

## A wrong guess

A leader restored together with its write counter might, we thought, resume its old term and write other entries at the same indexes,
if no peer answers its probe at start-up. We added a check before the first message to each peer, but the test passed without it:
openraft campaigns in a higher term after a restart, and peers with a longer log refuse. The check was dropped. The test stayed, since
it alone covers detection after start-up.
