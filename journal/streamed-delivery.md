# Streaming the result to waiting banks

## Problem

With 3,000 banks 80 ms away, turnaround was 13 to 16 s, and most of it was delivery. From the certificate to its last byte, a bank spent:

| Step | Before | Now |
|---|---|---|
| The certificate travels to the bank | 0.5 round trips | 0.5, with the first chunks |
| TCP and TLS to the serving node | 3 | Before the deadline |
| The node refreshes its view and fetches the blob | 1 between nodes, then 5 MB on demand | While the certificate is signed |
| Ranges of 1 MiB, two in flight | 3 or more, on top of slow start | One stream, one slow start |

Coordinators served nothing while ingest nodes existed. On slow links, a range that took over 1.5 s was requested again from further nodes, which
filled the link with copies.

## Verifying chunks against a SHA-256 hash

| Option | Verdict |
|---|---|
| Check the hash at the end | One lying source wastes a whole download, and the culprit is unknown |
| A BLAKE3 root in the certificate | Any order verifies, but it needs a new signed field, a second path for the blobs of version 1, and a second hash of a downloaded model |
| Send SHA-256's chaining values, last chunk first | Chosen: no new field, one hash pass, 0.05% more bytes |

The cost is order: only the chunk next to the verified ones can be checked. A second source's chunks wait unverified, so they are limited to an eighth of
what is missing. The same chaining values show which chunks of an earlier model are unchanged, which gave the reuse of frozen tensors with no
change to the model format.

## Telling a slow node from a slow link

A timer cannot, and a race for the same bytes halves a slow link. A probe for other bytes wastes nothing, and its rate can be compared with what the
first source reached alone. `model get` of 8 MB on an emulated link:

| Link | curl | Before | Now |
|---|---|---|---|
| 1 Mbit/s, 40 ms | 66.8 s | failed after 138 s | 67.5 s |
| 2 Mbit/s, 40 ms | 33.7 s | 64.5 s | 34.3 s |
| 25 Mbit/s, 120 ms, 1% loss | 3.6 s | 5.8 s | 4.5 to 5.4 s |
| 100 Mbit/s, 80 ms | 1.3 s | 2.3 s | 1.9 s |
| 1 Gbit/s, 250 ms | 3.0 s | 5.4 s | 4.7 s |

"Before" is one run each. The rest of the gap is the seven round trips of a cold start, which a bank in a round does not pay.

With 32 banks at 100 Mbit/s and 80 ms, delivery took 0.58 s. With one site of four throttled to 8 Mbit/s it took 1.45 s, where staying would take
about 17 s.

## What went wrong on separate machines

All runs have 3,000 banks, 2,000,000 parameters, and 15 or 16 serving nodes of 4 cores. Each figure is one run.

- **The slowest site got the aggregate last.** Each coordinator supplied only its own ingest nodes. A certificate needs only a majority, so one site
  always began to fetch after the burst had started, as one stream among 200. On a LAN, the median bank of those 5 nodes finished at 3.4 s, and
  that of the others at 1.8 to 2.8 s. Every auditing coordinator now names the aggregate to all nodes, and holds its banks briefly. The medians of all nodes
  then lay between 2.4 and 2.9 s.
- **Probes won too easily.** Banks received 17.5 GB instead of 15.2. A probe's rate was measured from its response, which arrives in one burst with its
  data, so it looked arbitrarily fast. One retransmission timeout also counted as silence. Each move discards what is in flight, up to 4 MB. Now
  the rate counts from the request, a started stream may pause twice as long, and a saturated node declines probes.
- **A wrong guess.** A run with a turnaround of 7.9 s looked like a regression of the receive window. Its whole tail was on two of the 16 bank machines, from which
  the hypervisor took 22 to 49% of the CPU time. The other 14 finished by 4.4 s.

With these changes and banks 80 ms away, 99% of the banks held the model 3.5 s after publication, and they received 1.2 GB more than the minimum instead
of 2.6. Plain TCP with a fixed assignment of banks to nodes took 4.5 s in a separate run.

Pacing and larger probes came later: [delivery-pacing.md](delivery-pacing.md).

## CPU

Per bank: 8.6 ms to receive and verify 5 MB, 2.0 ms for the step and 5.5 ms to hash the model; 4.4 ms on the node. SHA-256 is over half of the bank's
time, and both hashes are needed. The range check of the sum searched with an early exit, which is not vectorized; a fold took the step from 3.1 to 2.0 ms.

## Not built

- **Handing out the certificate before the log has it** would save about one commit, but another bank could then read an older round afterwards.
- **Two sources for every bank** would balance unequal nodes, but an open-ended stream overruns the point where the two meet by its whole window.
- **Fixed socket buffers** disable the kernel's tuning, and are capped at 208 KiB by default.
- **Streams in place of the long polls** for rounds and outcomes. A poll that ends each second is also what detects a coordinator that is cut off.
