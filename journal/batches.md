# Deciding in batches

## Problem

In release 0.2 each update made its own way through the leader: report, lease, verdicts, claims, decision and endorsement. A receipt took 16 round trips
between sites (`r`) and 10 syncs, and the leader's slots limited the throughput to 23 updates per `r`. [Tuning that path](service-cost.md) had gained little.

## Decision

The two sites that hold a body verify it as soon as it is complete. The bank's node gathers the evidence of whatever is ready, and one log entry carries the batch.
[The architecture](../docs/architecture.md) describes the path. The figures against 0.2 are in [batch-figures.md](batch-figures.md) for one machine, and in
[real-round-runs.md](real-round-runs.md) for separate machines.

| Question | Chosen | Other option, and why not |
|---|---|---|
| How signatures on a batch reach the banks | Through the log. A receipt takes about 6 `r` | Signers could answer the bank's node directly, and save about 2 `r`. A receipt would then exist that no log has, so a restarted coordinator or an eviction could not reproduce it |
| How the second site's verdict returns | With the reply to the copy | A call per batch costs one more `r` |
| Who verifies | The site's verifiers, which poll its holders | Holders that verify would need the verifiers' cores and keys |
| What happens when that path fails | The leader's leases, as before | A second recovery inside the bank's node would repeat them |
| Appends | Several unary calls in flight per follower | A stream needs its own framing, limits and recovery, for the same round trips |
| When a batch starts | At once after a pause; under load every 12 ms for entries, and every 4 ms for a node's steps | Without pacing, a burst of 80 updates per second makes batches of one, since each step is faster than the arrivals |

## Each change

These are single runs on an otherwise idle virtual machine with 8 cores, which also ran the banks. That machine is too small for the spike, and differences under a tenth mean nothing.
"Traced" runs logged every step, which costs CPU.

| State | `standard_burst`, four coordinators: service CPU | Receipt p50 | Idle for 60 s: CPU |
|---|--:|--:|--:|
| 0.2 | 104 to 117 s | 29 to 36 ms | not run |
| Batches (`0824d9a`) and pipelined appends (`f73c147`), traced | 112 s | 67 ms | 16 to 31 s |
| Rarer ticks, heartbeats and polls far from the deadline (`82b907e`) | 97 s | 36 ms | 9 s |

Batches and pipelining were not measured apart. A lone receipt takes 22 ms. `writev` calls per update fell from 54 to 36 with the last row.

**Batches did not halve the CPU.** In the burst, 80 updates per second arrive at four to sixteen nodes, so a node's batch still has one or two updates unless it waits far
longer than a receipt may take. The gain is in round trips, and shows when sites are far apart.

## Slow nodes

`82b907e` replaces a holder whose copies lag, admits a site's own copies before new uploads, and has a slow leader hand over. The workloads are those of `workloads/slow_nodes/`,
one run each on the same machine. Cells are the receipt p99 and the turnaround, in seconds. With the same nodes dead instead, they are about 0.7 and 1.2.

| Slow part | Before | After |
|---|--:|--:|
| A follower's site | 3.4, 2.2 | 1.8, 2.2 |
| A follower's disk | 5.2, 4.3 | 1.7, 1.5 |
| Two ingest nodes | 5.3, 1.6 | 3.4, 1.4 |
| The leader's site at 40 Mbit/s | 3.1, 4.9 | 1.1, 4.8 |
| The leader's site at 2 Mbit/s | 31.7, 23.5 | 29, 22.6 |

## Failures

- **One pool for leases and for the holders' proofs.** A lease that hung blocked the holders' proofs too, and a fault test then saw an honest bank blamed. Each has its own pool.
- **Replacing every lagging copy.** It collapsed the real round between distant sites; [real-round-runs.md](real-round-runs.md#a-collapse-between-distant-sites) has the figures.
- **Accepting on two verdicts alone.** A verdict does not show that its site has stored the body, so an acceptance also needs the copies.
- **Every command from any member.** A follower could propose ticks and the deadline to an honest leader. Commands without evidence now come only from the leader's own process (`342b945`).

## Not built

A mask is still expanded once for its claim and once for its sum; sharing would save about 3 ms per update at 2,000,000 parameters.
Mask sums do not scale out inside a site.
