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

So the collapse is **not fixed**. A milder overload and a restart under waiting banks were not measured.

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

## What remains

- **Nodes' handshakes wait behind those of banks**, in the kernel's queue too, and time out after 3 s. A node that loses a connection in such a burst cannot replace it. That needs a listener for nodes alone.
- **A header gets no "wait".** Its bank hedges to a majority, which costs two handshakes. `Submit` would need an interim response.
- A leader can still resign once because leading makes it slow.
- At the lowest limit, a delay that incoming copies cause becomes the baseline.
- The overload simulation has neither small bodies nor handshakes.
