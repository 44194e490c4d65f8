# Banks on ordinary networks

Figures are from one shared 32-core machine with a development build and a load average of 30 to 600, so only outcomes are reliable. "Before" is release 0.2.

## Problem

Release 0.2 stopped waiting for a bank after 3 s of silence. That kept dead uploads cheap, and refused honest banks.

| Trouble | Cause, from the code |
|---|---|
| Packet loss for 4 to 6 s, over before the deadline | TCP's retransmission timer had grown to the length of the outage, and every hedge used an old connection |
| A pause of 6 s, although the bank then filled its link | The rate rule counted the samples of the pause, so the best rate was zero |
| A restart just before the deadline | Its silence had passed 3 s, and the bodies expired at the deadline |
| A bank on 1 Mbit/s that followed `training_seconds` | Only a receipt recorded an upload time, and the first guess was 25 Mbit/s |
| No ingest node reachable | Hedges came after 1, 2 and 4 s, and coordinators refused bodies while ingest nodes were up |

## The wait for a silent bank

| Option | Cost of a dead upload | Why not |
|---|---|---|
| The whole body window | 19 s at 2,000,000 parameters | Every real round has one |
| 1 s and four round trips, from the deadline or from the latest byte | 1 s | A bank needs 1 s just to notice a stall, and 1.75 s to reach a coordinator. It would refuse uploads that 0.2 accepted |
| **The same from the deadline, and 3 s from the latest byte** | 1 s; up to 3 s if it dies within 2 s of the deadline | Chosen; the 3 s were [shortened later](#a-bank-that-calls-failed-nodes-in-turn) |

In four runs at a load of 380 to 550, `abandoned_uploads` was published 1.34, 1.38, 2.32 and 10.6 s after the deadline, with a turnaround of 2.4, 2.5, 3.3 and 11.9 s.
The leader waited 1,025 ms for the dead uploads in the best run, and 4,133 ms in the worst, where honest receipts took up to 4.8 s.

The goal is 1.5 s. It [seemed missed](batch-figures.md) at 1.71 to 1.91 s, but those runs shared their machine with four other workloads. The unchanged file gives:

| Machine | The wait ends, s | Published, s | Turnaround, s |
|---|--:|--:|--:|
| 32 idle cores, three runs | 1.01-1.03 | 1.11-1.13 | 1.29-1.30 |
| 8 idle cores, two runs | 1.02 (one run) | 1.14, 1.20 | 1.79, 1.87 |

The fold and the mask sums are ready when the wait ends, so the seal takes 5 ms, the audit 45 ms, and the step and its storage 50 ms. The rest is the 100 banks, which each
receive, repeat and hash the step: about 55 ms of CPU each, on cores that they share. In a profile on 8 cores, page faults took about 40% of that, and SHA-256 about 20%. A real bank has its own
machine, so this was left alone.

**The round trip** first came with the upload's request, measured on its handshake. `abandoned_uploads` then took 2.7 and 2.8 s, which is the wait at the cap of
400 ms. Two things can give the cap: a handshake on a busy machine, and an upload that dies before any heartbeat shows it. We removed both without timing
them apart: the header carries the round trip, and the bank reports the shortest call on its connection. The kernel's estimate is no substitute, since a proxy ends TCP.

**Shared outages** were first detected from the banks' excused silence. A test showed the flaw: whatever excuses dead uploads together, such as the end of an outage or a
new leader, makes them fall silent together again. The nodes now report the real time since the latest byte. Uploads on a fast link last less than a
heartbeat, so three dead ones would look like a majority; each node therefore also reports a count of completed uploads.

## A bank that calls failed nodes in turn

The leader sees no bytes from such a bank, so after a failure of the service [every missing body got 6 s](promise-check-wide-area.md) instead of 3 s. Dead uploads got them too. A new leader restarts
each silence, and so does the discovery of each lost node, so a site that was lost 3 s before the deadline held the round until 5 s after it.

| Option | Result |
|---|---|
| Excuse only the uploads to the failed nodes, and tell a new leader how long the others have been idle | Not built. A quarter of the dead uploads are at the lost site, and one is enough |
| **Coordinators report each bank's latest poll, which ends its silence** | Chosen. A bank with a stalled upload already polled all coordinators every second. The rule of 6 s is gone |

The runs are of `real_round.toml` with 100 banks, nine of which die, in one round of 70 s on one machine with 8 cores. All 89 honest banks were in each aggregate. Each row is one run.

| Condition | The wait ends, s | Published, s | Turnaround, s |
|---|--:|--:|--:|
| No fault | 1.27 | 1.60 | 2.30 |
| The leader's site is killed 3 s before the deadline, with the rule of 6 s | 5.05 | 5.77 | 6.59 |
| The same, with polls | 2.64 | 2.99 | 3.64 |

The remaining 2.6 s are the first promise at the cap of the round trip, since the lost coordinator had the reports of some dead banks. Logging each report would end the wait 0.5 s earlier, when the
restarted silences end. That was not built: at full size, the round waits 2.6 s without any fault.

Polls also cover two cases that the old rule missed: a node that only banks cannot reach, and a bank that returns at the deadline to find its node down. A hostile bank can hold the
round for one body window by polling, as it could by trickling. A bank of 0.2 polls only after its last byte, so in mid-upload it now has about 5 s after a node's failure, which by reading covers two of its hedges.

Those runs had the silence limit of 3 s. Since a stalled bank is seen at its first poll, `028a442` then shortened the limit to 1 s and the bank's time to reconnect.

## The library

| Choice | Alternative | Why |
|---|---|---|
| Open a new connection beside a stalled one, and close the old one only if it is still stalled | Close it after a timeout | A full link or a busy server delays both alike, so no threshold has to tell them from an outage |
| Statuses carry the time for which the node has waited for bytes | Treat any status as progress | After an outage, the two directions of TCP recover separately |
| The node that has most of the body wins | The first to answer wins, as before | After the bank's own outage, that is chance, and the upload starts again from zero |
| A node that is far behind gets no bytes for two dial intervals | Send at once | Resuming at 85% sent 166% of the body in a test, and 130% with the wait |
| The first upload is assumed to run at `min_upload_rate` | 25 Mbit/s, as before | The second promise would not hold in a bank's first round |

Without BBR, the library plans for 1% loss and warns. Sending one body over several connections would raise the rate itself; that was not built.

## Open questions

**Late failover in consecutive rounds.** One simulated run of 0.2 showed no failover for 4 s when one ingest node was unreachable in consecutive rounds. We dropped that
node's packets to the banks for four rounds of 0.2. The machine's load hid any effect in three, and in the fourth the node's banks were 0.9 s slower than the others, as designed. The
cause is not known. By reading, 0.2 started again at its first target whenever the list of targets changed, and its third hedge waited 4 s. Both are gone, and
with one ingest node unreachable for four rounds, the slowest receipt of each took 1.04 to 1.07 s.

**`upload_resumes_at_the_partner_of_a_killed_node`** failed once in 0.2 and never here. A partner that took over 1 s to answer lost to a node without any of the body,
which sends the 170% that the test forbids. That was found by reading, and the partner now wins when it answers; whether it was the cause is not known.

**One refusal after a pause of 1 s.** At a load of about 300, a bank that was stopped from 1.5 to 0.5 s before the deadline was refused 2,412 ms after it. Its `upload.json` shows no status
after the pause, so its process seems not to have run for over 3 s. Whether the machine starved it or the library hung is not known.
A later refusal after a pause was [traced and fixed](simulated-outages.md#four-more-sweeps), but it had a second fault.

## Checks on idle machines

| Case | Result |
|---|---|
| `slow_links`, three runs on 8 cores | All 200 banks accepted, and published after 0.57 to 0.62 s |
| `model get` of 4 MB at 2 and at 1 Mbit/s, one run each | 1.06 and 1.03 times the duration of curl |
| Three of four ingest nodes are killed after their banks have exited, with receipts that are 11 s old or more | All 100 banks are in the model, published after 0.05 s |
| The same, with receipts up to the kill | One body is lost. The alarm `bodies_lost` names its bank, and the round of 40 s is aborted 21 s after its deadline |
| Packet loss for 9 s, a pause of 12 s and a restart after 8 s, each until 0.05 s before the deadline, at 4 Mbit/s | Receipts |
| No BBR at 300 ms and 1% loss, in a round of 30 s | A warning, and `body_missing`: at the measured 116 kB/s the body needs 39 s |
