# The full-size round

## Problem

3,000 banks send 7.7 MB each, 80% of them in 30 s. Every body is stored twice, and then every bank needs the model. The machines and
the final figures are [at the end](#the-figures-of-release-01). The runs below use `full_size.toml` with `duration_s` cut to between 62 and 130, which
leaves the burst as it is. Each figure is one round unless several are listed, so small differences mean nothing.

## The first run

The baseline worked unchanged, with 16 bank machines:

| Run | Receipt p99 | Deadline to publication | Turnaround |
|---|---|---|---|
| One round | 1.58 s | 4.33 s | 8.1 s |
| Two rounds | 1.43, 1.22 s | 2.17, 1.31 s | 12.0, 7.8 s |

A wrong guess: we took the long turnarounds for a slow ingest node. They came from one bank machine with half the bandwidth of the
others. It held 6% of the banks, so it alone set the 99th percentile. It was replaced, and later runs spread the banks over more
machines.

## Publication

Round 1 was slower than round 2 because each coordinator derived the audit's generators (0.3 s) after the seal, and because memory
that a virtual machine touches for the first time fills at only about 230 MB/s. The leader held all 12 partial sums three times over.
It now adds each as it arrives, and the generators are derived when the round opens. The two were not measured apart. First rounds
then published in 1.28 to 1.39 s, like later ones.

Where one such round spent its time:

| Step | Measured | Floor |
|---|---|---|
| The last receipts after the deadline | 0.33 s | 0 |
| Twelve partial sums to the leader | 0.41 s | 0.23 s |
| The total to a follower, its sync, the seal | 0.20 s | 0.04 s |
| The missing mask sum | 0.13 s | 0.03 s |
| Unmask, audit, step, sync, attest | 0.36 s | 0.15 s |

Not built: a tree of partial sums, and pipelining the steps in ranges. Together they could save about 0.5 s of a 5 s turnaround.

## Direct against buffered writes

`dd` wrote 190 to 265 MB/s through a cold page cache, and 1.3 to 2.3 GB/s directly. Under `shape = "spike"`, where ingest saturates:

| Bodies | Received per node | Peak receipts per second | Receipt p99 | Deadline to publication |
|---|---|---|---|---|
| Buffered (61123d2) | 170 to 240 MB/s | 228 | 11.4 s | 11.4 s |
| Direct (77300ee) | 310 to 410 MB/s | 324 | 7.0 s | 7.2 s |

Direct I/O is kept for bodies of 1 MiB or more. Its price is that the three reads of each body (two projections, one sum) now reach
the disk. A cache of recent bodies would remove them, and is the next step for disks slower than these.

## Fewer bytes

Three consecutive runs, with 36 bank machines:

| Variant | Upload | Download per bank | Receipt p50 | Publication | Half of the banks | Turnaround |
|---|---|---|---|---|---|---|
| 16 bits, banks derive the model from the aggregate | 7.67 MB | 5 MB | 0.60 s | 1.39 s | 3.66 s | 5.02 s |
| 16 bits, banks download the model | 7.67 MB | 8 MB | 0.59 s | 1.28 s | 4.44 s | 5.74 s |
| 8 bits (a 20-bit modulus), derived | 5.48 MB | about 3 MB | 0.43 s | 1.09 s | 2.58 s | 4.40 s |

Deriving stays the default. `masking-modulus.md` compares the fitted modulus with the fixed one.

Ingest nodes first prefetched both the aggregate and the model. The model competed on the coordinators' links with the aggregate that
banks were waiting for, and banks ask within a heartbeat anyway, so the prefetch was removed. It was not measured by itself.

## One slow ingest node

One node was capped at 320 Mbit/s, a tenth of the others.

| Placement | Receipt p99 | Last receipt | Publication | Turnaround |
|---|---|---|---|---|
| By load and hedging alone | 2.37 s | 1.29 s | 2.73 s | about 7 s |
| Also avoiding a node whose copies arrive four times slower than the median (bb56df5) | 1.23 s | 0.30 s | 1.26 s | 6.59 s |
| The same cluster, the two rounds before the cap | 1.16, 1.04 s | 0.17, 0.36 s | 1.35, 1.44 s | 7.09, 5.63 s |

Placement by load keeps every node equally busy, which gives the slow node equally many uploads in flight, each ten times as long. The
first row also lacks the faster proofs and the fitted modulus.

## Slow banks

Sixteen banks, each alone behind 50 Mbit/s and 80 ms, took 2 to 4.8 s from sending to the receipt, where the bytes need 1.2 s. We did
not find out how much of that is TCP's slow start and how much is hedged uploads sharing the link. The body window is 19 s.

## The ten-minute rounds

The three rounds below ran at 000ff08, and so did the two runs with slow banks. The five-coordinator, slow-node and
scaling runs were at bb56df5, and the spike at 77300ee. The short rounds without faults and with three kills were at 1bbee09; they left
out the two bank machines that had been slowest. An earlier round with the same kills about 1 s before the deadline, at bb56df5, had a
turnaround of 9.1 s. The load generators ran with `MIMALLOC_PURGE_DELAY=-1`, so that 125 banks in one process did not fault their
memory in again at each publication; we saw no clear gain from it.

## The figures of release 0.1

`workloads/full_size.toml` ran for three consecutive 10-minute rounds, with 3,000 distinct updates and real proofs in each, by the
[recipe for several machines](../docs/simulation.md#across-machines). The service had 3 coordinators, 12 ingest nodes and 4 verifiers, each a
4-core AMD EPYC (Zen 5) virtual machine with 16 GiB. The banks shared 24 8-core machines. The build was the portable release build
without link-time optimization, at commit `000ff08`; the current proof verifies in half the time and has a 4 KB commitment instead of 2 KB. The network runs through tunnels that use the machines' cores, and machines differ by a factor of 2 or
more.

| | Round 1 | Round 2 | Round 3 | Goal |
|---|---|---|---|---|
| Honest banks in the aggregate, of 2,970 | 2,970 | 2,970 | 2,970 | All |
| Cheaters in it, of 30 | 0 | 0 | 0 | None |
| Receipt p50 | 0.62 s | 0.56 s | 0.51 s | |
| Receipt p99 | 1.26 s | 1.04 s | 0.83 s | 3 s |
| Deadline to publication | 0.91 s | 0.98 s | 0.74 s | 3 s |
| Deadline until 90% of banks hold the model | 4.0 s | 4.0 s | 3.5 s | |
| Turnaround (99%) | 6.7 s | 7.3 s | 8.0 s | 12 s, and 1.5 times the floor |

The checker recomputed every sum and model exactly. The largest service process peaked at 706 MB. The leader received 0.2 GB and sent
0.3 GB per round, against 23 GB of bodies. No body was left on disk after the last round.

### The floor

| Measured with `iperf3` and `dd` | Rate |
|---|---|
| One ingest node, while 16 machines send to all 12 | 450 MB/s |
| Twelve nodes to one coordinator | 370 MB/s |
| One TCP connection | 40 to 230 MB/s |
| Direct, synced writes | 1.3 to 2.3 GB/s |

| Step | Floor |
|---|---|
| Ingest: 46 GB through 12 nodes | 8.5 s, spread over the round |
| Publication: 84 MB of partial sums, two hops of 7 MB, the audit and the step | 0.45 s |
| Delivery: 15 GB from 12 nodes | 2.8 s |
| Turnaround | 3.3 s |

Turnaround is 2.0 to 2.4 times this floor, which misses the goal. In each round, one or two bank machines set the 99th percentile; the
one in round 3 received 100 MB/s for its 125 banks. Ingest nodes sent up to 750 MB/s at the peak, so the floor is not a strict bound.

### Other conditions

These rounds have `duration_s` cut to 75 or less, the same burst, and 16 bank machines. Each row is one round unless it lists more.
Every honest bank was in the aggregate, no cheater was, and the sum was exact.

| Condition | Receipt p99 | Deadline to publication | Turnaround |
|---|---|---|---|
| None | 0.8, 0.9 s | 0.7, 0.9 s | 5.5, 5.0 s |
| The leader, an ingest node and a verifier killed 4 s before the deadline | 2.0 s | 3.2 s | 7.8 s |
| One ingest node on a link ten times slower (the two rounds before it: 7.1 and 5.6 s) | 1.2 s | 1.3 s | 6.6 s |
| Five coordinators, with 8 cores each | 1.0 s | 1.6 s | 6.2 s |
| `shape = "spike"` | 7.0 s | 7.2 s | 11.8 s |
| All banks 80 ms away, each pacing its upload at 50 Mbit/s | 6.7 s | 5.7 s | 12.6 s |
| 16 banks, each alone on a link capped at 50 Mbit/s and 80 ms, sending in the last second | 4.8 s | 4.6 s | 8.1 s |

### Adding ingest nodes

125 banks per ingest node send within half a second. Throughput is their number over the time from the first send to the last
receipt. One run each, with 8-core coordinators and 40 verifier cores.

| Ingest nodes | 3 | 6 | 12 | 24 |
|---|---|---|---|---|
| Receipts per second | 38 | 89 | 169 | 358 |
| Per node | 12.7 | 14.9 | 14.1 | 14.9 |
