# Checking the promises

## Problem

The tests and the history checker were written beside the code, and the code kept changing after them: a new log file, upload
grants, a second runtime. This entry records a last check by a reviewer, a model that had written none of the code.

## Method

- **A second checker.** A script of under 100 lines, outside the repository, reads the same histories. It regenerates the update of each
  receipt, sums them, takes the server step and compares the model hash with every certificate and every bank's read. It excuses no
  refused honest bank, even during an outage. It reported each of four altered histories: a changed update, a dropped receipt, a wrong
  model read and an accepted replay. Like the built-in checker, it trusts the recorder for signatures.
- **The command line.** `cluster up`, 24 banks that call `submit`, and a mean computed from their files.
- **Reading** the log store, the state machine, the node, and each commit to them during the check, beside `docs/`.

| Promise | Checked by |
|---|---|
| Only proven, committed updates reach the model | No cheating submission has a receipt; the aggregate is the sum of the receipted updates |
| A receipt is on a majority, and survives | Signer counts; the same answer after every fault has healed |
| Each receipted update counts exactly once | Participants, aggregate hash and model hash |
| An aborted round applies nothing | `operator abort` with 12 receipts: the same weights, and `audit verify` calls the receipt void |
| Round order, and one hash per round | The certificate chain, every model read, and no stale read of the latest round |
| Every refusal has its reason | One answer per submission, from the reasons of its behavior |
| No majority: a stall, never a wrong model | Workloads A, C, D and H |
| An honest on-time bank is included | No honest bank is refused or unanswered |
| No plain update is stored | The simulator's scan only |

Not checked again: the soundness of the proof, the rule that only one set is unmasked (read, not run), power loss, and separate machines.

## Workloads

Each has 14 behaviors, each in 0.5% of the banks or in one, and one resend per three banks. Times are relative to the deadline.

| | Coordinators, ingest nodes | Banks x coordinates | Faults, by round |
|---|---|---|---|
| A | 3, 0 | 3,000 x 4,096 | All verifiers killed, leader wiped at -0.6 s; 2 verifiers paused, leader rolled back at -0.1 s; all coordinators killed, then the leader paused |
| B | 5, 5 | 3,000 x 4,096 | 2 ingest nodes wiped, leader rolled back, its successor paused; leader and a follower cut off, 2 ingest nodes paused, 3 verifiers killed; all ingest nodes wiped, leader killed at 0 s |
| C | 7, 0 | 3,000 x 4,096 | 3 followers paused; leader wiped, 2 followers rolled back, 2 verifiers killed; a majority cut off, all verifiers killed |
| D | 3, 3 | 200 x 4,096 | 7 rounds with the leader wiped, rolled back or killed from -0.5 to 0.1 s; all ingest nodes wiped; all rolled back; all coordinators killed |
| E | 5, 0 | 60 x 262,144 | Leader and a follower wiped; two leaders paused in turn; 2 followers cut off, all verifiers paused |
| F | 3, 0 | 3,000 x 4,096, 80% in 2 s | A follower cut off, 3 verifiers paused; leader paused, all verifiers killed; leader wiped at 0.1 s |
| G | 3, 0 | 3,000 x 4,096, all in 1 s | None, but all coordinators share one core |
| H | 3, 4 | 40 x 400,000 | All ingest nodes paused; 2 cut off, 2 wiped, leader killed; a majority paused, all ingest nodes wiped |

Both checkers passed every run, with every honest bank in the aggregate and no cheater. All workloads but H ran before the last fixes, and all after
them. The machine was shared, with a load average of 15 to 580, so the times are not measurements of speed.

Two rounds were slow, and both were correct:

- **C, 47 s from the deadline to the certificate**, at a load average near 400. Three later runs of that round took 13, 19 and, at a load average under 40, 3.8 s.
- **H, 19 s without a leader** while all coordinators were up, over 13 terms. Pausing a majority 24 more times did not repeat it. The shared disk was
  saturated, and a vote needs two syncs on the candidate and two on the voter. With a delay of 50, 100, 150 and 250 ms added to each `fdatasync`, the
  election after a crash took 1, 1, 3 and 4 terms (one run each). So the likely cause is that the election timeout does not grow after a failed
  election. **This is not fixed**; the documents now state the limit.

On the command line, a coordinator's log was truncated, had a bit flipped, or got random bytes after its last record, between two groups of
submissions. The first two were set aside and the third was kept. Each model was the mean of the receipted updates, and each audit passed.

## Findings

These were found by reading. None showed in a workload.

| Symptom | Cause | Fix |
|---|---|---|
| A certified model can exist on one disk only | A coordinator that attested and then lost its disk signed the certificate on the strength of its attestation in the log | It signs only a result that the running process has stored, and fetches an uncertified result before it votes. The test covers the signature, and failed before the fix |
| A backlog of bank requests need not extend the deadline | Banks had moved to their own runtime, and the scheduling probe had stayed behind | The probe runs among the banks' tasks, and counts as an overload while it is overdue. Workload G refused nobody before the fix either, because other signs of overload extended it |
| One verifier can pause the body window for 10 minutes | The leader believed an upload backlog in a verifier's heartbeat | It is ignored |
| The documents name the old log file, understate how long keys and masked updates stay on disk and what hostile banks and ingest nodes can delay, and promise the same refusal for a header that was never logged | | Corrected |

The log file had no defect. A damaged record ends the log, and the write counter then tells an acknowledged record from a torn one. A purge replaces
the file atomically, with every entry that was queued before it. The file has no lock of its own, but the body store locks the data directory first.

## Second reading of changed tests

| Change | Verdict |
|---|---|
| The pause failpoint signals its own thread | Stricter: the step cannot run on after the signal |
| The tests name each bank's first coordinator | As strict: no assertion changed, and every coordinator gets uploads |
| The paused leader's test checks the remaining time, not the extension | Right, since a late tick shortens the extension, but it allowed half of the window. It now requires the whole window, less two ticks and the measured time until the clock was held |
| The checker allows `mask_mismatch` for `corrupt_proof` | Too loose: the tags cover the challenges, so a verifier that skips a check would pass. The checker is strict again, the simulator flips a bit outside the tags, and a fault test flips one in a tag |
| The checker excuses an excluded bank only while a majority is held down | Stricter |
