# Simulating the troubles of ordinary networks

Release 0.2 refused honest banks after short outages, behind NATs, on slow links and when they could not reach an ingest node. No
simulation showed it: simulated banks sent on a schedule, never asked the library when to stop training, and their links never failed silently.

## Pausing and restarting one bank

| Option | Result |
|---|---|
| A process per bank, with signals | Not built. The history, the follower of rounds and the link would each need a channel to that process |
| Stop polling the bank's future | Not built. The library's connection tasks and keepalives would run on, and replace connections that a suspended process keeps |
| A thread and a runtime per bank (chosen) | Blocking the thread suspends every task and timer. Dropping the runtime closes every socket. A proof on the thread pool still finishes |

After a restart the simulator only calls `await_next_round`, and asks for the outcome once a receipt is stored or the round has ended. Resending
earlier would do the work that the library promises to do.

A proxy that merely holds bytes during packet loss would hide the fault, because real connections stay stalled for TCP's backoff after the outage.
The proxies therefore release a connection only at its next retransmission: 0.2 s plus a round trip, doubling, and 1 s for a SYN.

## The checker

A separate check per promise would repeat the logic of `honest_banks_included`, `aborts_justified` and `right_refusal_reason`. Instead one function decides whether a submission
is on time, from its advice and its bank's outages, and those three checks use it.

| Workload | Honest banks refused by 0.2, of 24 in each round | With the fixes |
|---|---|---|
| `bank_outages` | 18, 18 | 0, 0 |
| `advised_banks` | 12, 14, 11 | 4, 2, 1 |
| `idle_connections` | 0, 6 | 0, 0 |
| `unreachable_ingest` | 19, 0, 0 | 0, 0, 0 |

Each is one run on a loaded 32-core machine. No promise covered the remaining refusals of `advised_banks`. A second run showed why: its banks on 1 Mbit/s hold the
model only 21 s into a round of 30 s, long after the advised time. That run, at a load average of 470, also refused two of them whose bodies should just have fit into the window.
The checker reported both, and the cause was not found.

## Random rounds

286 rounds ran, in 117 workloads with seeds from 0 to 114, with 7,702 honest on-time submissions, 1,691 advised ones and 2,227 outages of banks. The first
11 workloads had the advice of 0.2. The machine had 32 cores and a load average of 150 to 600. 13 workloads had a violation. Nine more were only invalid, since banks fell behind their schedule.

With the checker's final rule, 37 more workloads (94 rounds, from seed 120) had no violation. 15 of them were invalid for the same reason.

No violation named an advised bank or a bank with an outage. The causes:

| Cause | Seeds | State |
|---|---|---|
| A header sent in the last 0.7 s goes first to a coordinator that banks cannot reach. The hedge and its handshake come too late, and the leader extends nothing, since it sees that coordinator as healthy | 15, 35, 65, 70, 75, 108 | Fixed, see below. Seed 15 had failed in both of two runs |
| A small body goes to a coordinator that banks cannot reach, and the bank counts as silent before it has tried enough others, at 2 s each | 35, 87 | Fixed, see below. It was inferred from the times |
| A header sent in the last 1.1 s goes out on a connection that a NAT has dropped after 1 s or 3 s | 17, 33, 41, 64, 74, 82 | First excused by the checker, then fixed |

The checker briefly gave a bank behind a NAT 1 s and three round trips to reconnect. That was reverted: the one second in the promises is about uploads whose header is on time, and the bank guide
says without a limit that the library replaces dropped connections. A bank knows its deadline, so it need not wait to notice a stall.

### The header of the last moment

| Option | Result |
|---|---|
| Extend the deadline when banks report an unreachable coordinator | Not built. The first report can arrive after the deadline, and any bank could cost each round a second |
| Connect every bank to every coordinator before the burst | Not built. Three more handshakes for each bank and round, at the worst time |
| One reconnection before the deadline, a bank without a logged header connects to a majority, and sends to all of those | Seed 82 still refused a bank. Of its three coordinators, one was unreachable, and the handshake with a second that had just recovered was probably still stalled |
| The same with all coordinators, 150 ms and four round trips ahead | At a load average of 500, seed 82 refused 6 submissions. A handshake takes three round trips, and the bank's estimate of the deadline is half of one late, so little slack was left |
| **The same, 300 ms and four round trips ahead** | Chosen. A header that was sent a second earlier is left to the ordinary hedges, so an overload causes no broadcast |

The test of this failed in 12 of 36 runs, which was first blamed on load and on its held clock. The lead time was computed anew for the header, from the open connections, and at that moment all were
being renewed, so the round trip counted as zero. That may also explain seed 82.

A commitment without a header takes the same path; seeds 17 and 87 refused one while it did not. The bank's estimate of the deadline also no longer includes the sync of its chain file.

### The other refusals and delays

- **Small bodies.** Each hedge of a long poll waited for a second itself, so a bank found a reachable coordinator after 2.4 s at best. A stalled upload now asks all coordinators at once, without a wait. Asking them in turn
  left only about 0.3 s at a round trip of 200 ms, and its test failed once in six runs.
  A restarted upload had also gone to the unreachable node again, because the saved holders listed it.
- **Refusals after 12 to 14 s.** The calls for the two signatures had no monitor, and ran into their timeout of 10 s on a dropped connection.
- **The two advised banks on 1 Mbit/s** were not refused again in three rounds. Such uploads took 13.1 to 14.2 s, where the bytes alone need about 13 s. The checker allows 1% and five round trips beside the bytes, and
  the simulated link makes up for only 4 ms of a late timer. At a load of 470 the link was probably slower than its setting, but that was not shown.

With the restored rule, 35 rounds ran on the first of these designs and 48 on the second, with the violations above. 25 rounds (9 workloads, seeds 15, 17, 82 and 87 among them) ran with the lead time of 300 ms,
and had none. They preceded the last fixes, of the round trip and of small bodies. The test of those then failed in 4 of 11 runs, and in none of 12 once a small body
neither returned to a silent node that had a part of it, nor left a node that was answering.

## A thousand random rounds

404 seeds (1,004 rounds, 3 to 7 coordinators) ran at commit `260198b`, on idle machines with 4 cores per cluster. Five seeds had violations. In two others, 1529 and 1057,
coordinator 1 exited at every start from the beginning; the cause was not recorded. Those machines' ephemeral ports overlap the simulator's, so the port was probably in use; 112 starts on another machine had no such exit. 23 further seeds were invalid, because a simulated bank started late.

| Seeds | Violation | Cause |
|---|---|---|
| 1311, 1319, 1407 | An advised bank was refused as `late` | The library repeated the whole wait of a long poll |
| 1607 | A bank was refused as `body_missing` | Probably a small body that kept returning to an unreachable coordinator |
| 1716 | A bank was refused as `body_missing` | Not found. Seven more runs had no violation |

**The late banks.** The violations named a training deadline after the round's deadline, so a wrong estimate of the deadline was suspected. That was wrong: the simulator records the current time
as the advice of a bank that has missed the round. All three workloads have a NAT with an idle timeout of 1 s, and 1319 and 1407 failed again when repeated.
A poll for the certificate waits until 1 s after the deadline, and a dead connection is detected only after that wait. Each hedge and retry repeated the original wait, of up to a round, and the NAT dropped
its connection too. In seed 1319, a bank got the model of round 1 over 8 s after its certificate, and so after the deadline of round 2.
A hedge or a retry now waits for the remainder, or for 1 s if that is longer. One run of each seed then had no violation, and the longest turnaround of 1319 fell from 11.7 s to 4.5 s, on a loaded machine.
In that run of 1311, one bank still got the last model 16 s after its certificate. That is the time after which keepalives close a dead connection, but the cause was not found.

**The missing body.** Seven more runs of seed 1607 had no violation, but in the three that were timed its bank got the receipt 2.5 to 4.5 s after sending. A coordinator that requests a small body lists itself first only if it is among the
bank's four targets. Otherwise the upload can return to the unreachable coordinator, and each probe that another coordinator wins restarts its timeout of 2 s.
The library now sends such a body to the coordinator that requested it. In two runs of 1607, no receipt of that round then took over 1.8 s.

## Four more sweeps

Each ran fresh seeds on idle machines with 8 cores, and kept the banks' debug logs of every run that failed or delivered a model late. A sweep followed each group of fixes.

| Seeds | Clusters per machine | Rounds | Seeds with a violation | Invalid seeds |
|--:|--:|--:|---|--:|
| 320, from 19,050 | 4 | 788 | None | 2 |
| 388, from 39,050 | 4 | 944 | 39463: two banks were `late` | 0 |
| 476, from 101,650 | 3 | 1,194 | 109971: one bank was `body_missing` | 0 |
| **420, from 313,050** | 3 | **1,056** | **None** | 0 |

The last had 62, 140, 66, 79 and 73 seeds with 3 to 7 coordinators. Its build had every fix below and the silence limit of `028a442`, but not the changes from `a44e5be` to `5c0c9a2`.

Random workloads have only small bodies. 97 further seeds (241 rounds) were therefore run with `dimension = 200000` and rounds that were 2.5 s longer, and had no violation.
An earlier such run ended because a resend failed once its saved body was removed; the resend now returns the outcome.

**The invalid seeds were faults of the library**, not of slow machines. Nearly all late starts were in a later round, and those that we traced followed a model that had come late behind a NAT.

| Cause | Delay | Fix |
|---|--:|---|
| A download did not monitor its connections, and every source's had been dropped | 16 s | Downloads replace a silent connection, like calls. This fits seed 1311, which did not show the delay again |
| After a replacement, a download went on to the next source, whose connection was dropped too | 3 to 9 s | It first repeats the request on the new connection |
| One response that the bank's own outage had delayed added 2 s to every later hedge and check of a poll | 2 s each | A poll that ends early bounds that extension |
| A dropped connection was replaced by an idle one from the broadcast time, which was dropped too | 3 s | A successor that has been silent for 1 s is renewed |
| A poll on an idle connection waited its whole duration before the check | 1 s or more | The check starts after 200 ms |
| A handshake and its only successor both stalled, at a paused node behind a NAT | 15 s | Further successors follow after 4 and 8 s |

A scheduled bank can still start a second late after a NAT of 1 s has dropped its connection, as in seed 1424. A refused bank that reaches only one coordinator waits for a second signature.

**Seed 39463.** Four clusters saturated the machine, and receipts took 1 s without any fault. Two banks sent on dropped connections 0.58 s before the deadline, and by their logs a new connection took 0.4 s. That is longer than
the 300 ms of the broadcast, and too short to count as an overload. A bank now pings its coordinator every 500 ms from its check on, so its header needs no handshake. The seed was not repeated.
The gap remains for a bank whose coordinator becomes unreachable in the last 2 s, while all others are that slow.

**Seed 109971.** A bank was paused until the deadline, and its coordinator became unreachable meanwhile. The answer in its socket made it wait another second before it polled the others, so the leader never saw it.

| Library | Runs with the violation |
|---|--:|
| Before | 33 of 48 |
| The stall timer precedes the stale statuses. This was a wrong guess: the pause had begun before the header's answer, so no timer was set | 15 of 32 |
| **A task that has not run for 1 s polls all coordinators** | 0 of 20 |

**Seed 1716** had no fault of a node, and its cause is still not known. By its times, the bank was refused after 3 s without a byte, which [polls now prevent](bank-networks.md#a-bank-that-calls-failed-nodes-in-turn).

**The coordinator that exited at every start.** Occupying its monitor port gives the same mix of exit status 1 and SIGABRT. A local cluster now keeps a socket bound to each port, which no outgoing connection can then take.
The SIGABRT came in 3 to 10% of such starts, and only with running peers. The backtrace was in the entropy source of the TLS library, during a handshake and after `main` had returned. A node now ends without the C library's exit handlers.

## Open files

With 3,000 banks in one process, a shaped bank took about 10 files: a listener, and three sockets for each connection. The relays of a throttled site took another 17,900 in the simulator.

| Option | Result |
|---|---|
| One listener for all banks | Saves one file of ten |
| Shaping inside the client's transport | No extra socket, but a hook for tests in the product |
| More bank processes | Changes the meaning of `banks.processes`, and does not help `load` or `bench floor` |
| Proxies in child processes (chosen) | Links move there only if they do not fit. Each node's relay shares the node's rate limiters with the simulator through a mapped file, so traffic between nodes takes no further hop |

3,000 banks in one process, at 25 Mbit/s and with a throttled site, ended with "Too many open files" before, as did `bench floor local`. Now all 3,000 are in the aggregate, and the floor completes.
With a round trip of 60 ms, that process then missed its start-up timeout, since it connected four banks at a time. It now connects them in 20 waves.
Under a limit of 20,000 files, all 3,000 such banks were in the aggregate, both in 1 process and in 16.

## Slow syncs

A failpoint exists only in test builds, and `LD_PRELOAD` needs a second artifact. A seccomp filter with user notifications delays every sync of any binary, without privileges.

The twins in `workloads/slow_nodes/` at the time they were added, one run each on a loaded machine, as receipt p99 and turnaround:

| Case | Slow | Dead |
|---|---|---|
| `follower_site` | 4.5 s, 1.4 s | 0.9 s, 0.7 s |
| `leader_site_40` | 2.8 s, 6.5 s | 1.0 s, 0.9 s |
| `leader_site_2` | 7.8 s, 5.4 s | 1.0 s, 0.9 s |
| `disk` | 6.0 s, 5.1 s | 1.2 s, 1.4 s |
| `ingest_nodes` | 12.6 s, 6.7 s | 6.2 s, 6.5 s |

The last twin is far slower than the other dead nodes. It was not repeated.
