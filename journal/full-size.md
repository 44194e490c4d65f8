# The full-size round

## Problem

3,000 banks send 7.7 MB each, 80% of them in 30 s. Every body is stored twice, and then every bank needs the model. The machines and
the final figures are in `docs/sizing.md`. The runs below use `full_size.toml` with `duration_s` cut to between 62 and 130, which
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

The three rounds in `docs/sizing.md` ran at 000ff08, and so did the two runs with slow banks. The five-coordinator, slow-node and
scaling runs were at bb56df5, and the spike at 77300ee. The short rounds without faults and with three kills were at 1bbee09; they left
out the two bank machines that had been slowest. An earlier round with the same kills about 1 s before the deadline, at bb56df5, had a
turnaround of 9.1 s. The load generators ran with `MIMALLOC_PURGE_DELAY=-1`, so that 125 banks in one process did not fault their
memory in again at each publication; we saw no clear gain from it.
