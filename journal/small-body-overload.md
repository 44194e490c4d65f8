# Overload with small bodies

## Problem

Bodies of up to 120 KiB bypassed admission. The test: 5,000 banks with 256 parameters arrive within 6 s, at four sites with an ingest node and a verifier each. All twelve nodes share two cores, and the banks have two others.
In a development build that is an estimated six to eight times the capacity. Before these changes the round had not ended 150 s after its deadline, two leaders resigned, and `unreachable_from_banks` named every ingest node.

## Causes

Each hid the next. Every row is one run on a machine that other work loaded too.

| Build | What the logs showed |
|---|---|
| Before | A third of the service's CPU went to TLS handshakes |
| Small bodies admitted; waiting banks stop polling; a busy node's banks are told to wait; longer pings and polls | No better. The admission queues stayed short, since few banks got a connection: 24,000 handshakes expired in 25 s. The defense against floods saw a full table without successes, and ended handshakes that were only waiting for the CPU |
| Handshakes take turns; 256 headers at a time | The round had not ended 70 s after its deadline. The leader resigned as slow 3 s into the burst, and the votes needed new connections, which waited behind those of the banks. Without a leader every node answers with an error, so each bank tried all nodes |
| The connections for votes stay open; 3,000 banks | Still no result 45 s after the deadline, at a load average of 97 on 32 cores. Nodes could not connect to each other, there was no leader for a while, and `unreachable_from_banks` was raised |

So those changes did not end the collapse.

**Wrong guess.** That the work of the bodies was the overload, so that admitting them would end it. The reactions were: each timer of a bank ends in a handshake.

## What changed

No change was measured alone.

| Change | Reason |
|---|---|
| A small body waits before any work is done for it, and counts a sixteenth | Batches need tens of bodies |
| The limit follows the verifiers' queue and the commit time | The commit time is the shorter of two in turn, so an election does not count. Without a leader the limit stays |
| The status `Queued` announces the next one, and stops the bank's polls | 20,000 waiting banks would cost 80,000 statuses and 20,000 polls per second |
| A query that names a busy node is answered with a wait | At first any backlog counted as busy. A stuck node has one too, and its banks never left. Now only late threads or a saturated admission count, with a heartbeat of the last 0.75 s |
| Queries double their interval; a late answer to a ping lengthens its timeout; a handshake is not repeated while other connections receive bytes | Each was a handshake per second and bank |
| The connections for votes stay open | The last row above |

## The queue of handshakes

`workloads/overloads/all_cpu.toml`, then with 3,000 banks in 3 s: all twelve nodes of a development build on one core, and the banks on three. Each row adds to the one above, and is one run.

| Change | Handshakes that their banks abandoned | Result |
|---|--:|---|
| Each ClientHello is read at once, and those of nodes skip the queue | 302,000 | 1,277 accepted, after 130 s; the others `late`. Banks replaced a queued handshake after 2, 6 and 14 s, each time at the end of the queue |
| A queued handshake gets a "wait" | 180,000 | 1,137, after 111 s. The accept loop ran on Raft's saturated runtime, so 4,096 sockets per node waited in the kernel and got no "wait" |
| The accept loop has its own thread; an acknowledged handshake is not replaced; a late connection is kept | 70,000 | Not ended 85 s after the deadline. A ping that was 100 ms late had retired a bank's only connection, and its calls then waited for a handshake |
| The same, with the banks' threads at niceness 10 (not kept) | | The leader stayed reachable, and the banks starved. The nodes' runtimes took 68% of the core for a trickle of batches and folds |

So on that core, what the nodes cost at any load exceeds what is left for the banks. With the four coordinators alone on one core and 1,000 banks in 1.5 s, the round took 11.8 s, and 10.5 s with niceness 5 and an election.

**Not built.** A second port would change operators' firewalls. A "wait" for a header would come from the saturated thread itself, and one coordinator must not be able to stop a bank's hedge.

**Two further loops**, found with disks of 0.25 MiB/s and 1,000 banks. Both were fixed together: the round fell from 66 s to 38 s, and the bytes sent from 70 to 1.8 times the bodies.

- The leader resigned in a moment in which the followers' disks were idle, and the election took 23 s. It now stays until the others have been timely for 5 s.
- Without a leader, coordinators kept asking for bodies that every node refused, and a small body is sent whole with each call. They now answer "retry".

## What remains

The [matrix](flow-control.md#the-overload-matrix) has the figures, and [cpu-overload.md](cpu-overload.md) the later changes.

- A bank still hedges its header and polls every second, so waiting is not free for the coordinators' CPUs.
- A leader still resigns if its CPU saturates before another site's does.
- The window of 256 headers per coordinator does not follow the disk. A window that shrinks with the commit time would starve a cluster whose syncs are slow at any size.
- At the lowest limit, a delay that incoming copies cause becomes the baseline.
- The overload simulation has neither small bodies nor handshakes.
