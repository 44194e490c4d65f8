# Closing a round

Figures are from one shared 32-core machine with a development build, unless they say "cluster": 3,000 banks with 2,000,000
parameters, 4 sites 20 ms apart, on separate machines. "Before" is the release `cf1131c`. Each figure is one run.

## Problem

| Trouble | Before | Cause |
|---|---|---|
| A follower pauses for 0.4 s in every 1.5 s | Every round doubled, with no alarm | Any coordinator's overload flag kept a whole recovery window ahead, and the flag came more often than the window |
| A follower stays down | 1.05 s per round | The flush at the deadline counted it as unreachable in every round |
| A tenth of the banks go silent mid-upload | 16 s | The log had one body window for all, and knew nothing of uploads |
| 350 ms between coordinators | The operator had to raise `election_timeout` | Constants |

## Decisions, and what each gained

| Change | Turnaround after it | Load |
|---|---|--:|
| Only an impaired majority extends a round repeatedly. A minority counts only at the deadline, in steps of half a window | `slow_follower`: 0.43 and 1.41 s | 32 |
| A coordinator that has been silent for 3 s is not flushed | `dead_follower`: 0.08 and 0.05 s | 32 |
| Upload progress in heartbeats, and one timer per missing body on the leader | `abandoned_uploads`: 0.48 s | 190 |

The body window left the replicated state. A leader change restarted it anyway, so the log gained nothing from counting it, and the
progress that decides it is soft state. The log now has only the result, `ExpireBodies`.

**The rate rule is a compromise.** A bank that is slow now may be fast later, and refusing it is worse than waiting. A hostile bank can
use the whole window under any rule, so the rule only helps with honest banks on hopeless links. It therefore assumes twice the best
rate so far, waits one more second after the other uploads have ended, and does not apply when over a tenth of the banks are slow: the
leader cannot tell a saturated link of the service from many slow banks.

**Cadence.** Shortening the announced duration would have changed a signed statement and every program that plans by it. The next
round's clock starts with the overrun already elapsed instead.

**Raft at 350 ms.** openraft counts the leader's lease from the sending of a heartbeat and keeps one in flight, so the lease must exceed two
round trips. It also ties the lease to the longest election timeout, and its configuration is fixed at the start, before any round trip
can be measured. A default of 900 ms alone would make a failover take 1.5 to 1.8 s, by its timers. A follower now starts one pre-vote
when the lease expires, at 0.95 to 1.1 s, and openraft's timer only repeats a failed election.

| 100 small updates, 4 coordinators 350 ms apart, 3 rounds | Receipt p99 | Turnaround | Extension |
|---|---|---|---|
| Derived timeouts, lease of 600 ms (load 19) | 7.3, 11.9, 7.2 s | 10.4, 11.7, 8.9 s | none |
| Lease of 900 ms, and folds (load 113) | 6.0, 12.0, 6.5 s | 8.7, 11.1, 7.8 s | none |

The leader is killed in the second round. A receipt still takes about 17 round trips there. AppendEntries is not pipelined, which would save
about half a round trip per commit; that was not built.

## Failures and wrong guesses

| Guess | What happened | Now |
|---|---|---|
| A bank that keeps sending is always visible to some node | With every ingest node paused, banks tried their stale targets one by one for 4.5 to 16 s. The leader refused 11 honest banks after 3 s | A bank asks for the current targets after 1 s without any answer |
| Any late heartbeat or backlog should excuse every silent bank | Cluster, site lost: the round waited 1.7 s after its last upload for nine banks that had been silent for over 10 s | Only a node that goes down excuses, and only banks that were still awaited |
| An upload that its node reports as blocked should pause its window | Found by reading: a bank that reopens its upload looks blocked, and could have held a round for 10 minutes | Only a node's backlog pauses the window |
| A coordinator that is down (1.5 s) need not extend the deadline | A bank checks its coordinator up to 2.5 s before the deadline, so it could still choose the dead one | 3 s. A new leader counts its predecessor's silence from the last view, so a site lost 3 s before the deadline causes no extension |
