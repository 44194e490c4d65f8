# The CPU of verification

## Problem

Verifiers spent 41 to 43 ms per update in `large_burst`, a quarter of the service's CPU, and 45 to 50 ms in `distant_sites`, which has a tenth of the parameters.
A batch multiplies all column generators once, which takes 13 ms at 2,000,000 parameters and 9 ms at 200,000. Each proof adds 2.2 or 1.1 ms.
The further goals were to halve that fixed cost, and to verify a batch as fast as Plonky3, with curve arithmetic from a library.

## Pacing

The interval between batches followed the dimension alone: 10 ms at 200,000 parameters, where a verifier gets 40 proofs per second. A profile put half of its CPU in the multiplication's additions.
These runs fixed the interval. They had the sites of `distant_sites`, with 300 banks in 5 s on one 8-core virtual machine; cells list two runs, taken in turn.

| Interval, ms | Verifiers' CPU, s | All nodes' CPU, s | Receipt p50, s | Receipt p99, s |
|--:|--:|--:|--:|--:|
| 10 | 8.3, 8.8 | 31.1, 28.5 | 1.45, 1.45 | 2.14, 2.17 |
| 60 | 5.1, 5.9 | 25.5, 26.0 | 1.63, 1.63 | 2.17, 2.14 |
| **120** | 3.0, 3.8 | 19.5, 24.2 | 1.63, 1.65 | 2.17, 2.20 |
| 200 | 2.5, 2.9 | 17.0, 18.4 | 1.82, 1.83 | 2.26, 2.26 |

The median rises in steps of about one round trip, for a reason that was not found. In two traced runs, at 10 and 120 ms, the stages' medians both added up to 1.51 s.

The interval is now half the round trip between sites plus a third of the upload at 100 Mbit/s, and 200 ms at most. It is also capped at 32 us per generator, beyond which little is left to gain,
so small models on one site keep their 4 ms. It shrinks towards the deadline. The pacer used to carry up to two long intervals past the deadline, and now carries none.

The full workloads ran on idle machines with 32 cores: six runs before (`43b6914`) and three after (`514595d`). **They did not alternate**, and other changes lie between the two commits,
so only the verifiers' column belongs to the pacing. The later machine's virtual CPUs also waited about ten times as long for their host.

| Workload | | Verifiers, ms per update | All nodes | Receipt p50, ms | Receipt p99, ms | Turnaround, ms |
|---|---|--:|--:|--:|--:|--:|
| `distant_sites` | Before | 45-50 | 95-108 | 1,430-1,432 | 2,008-2,070 | 1,639-1,710 |
| | After | 14-15 | 57-61 | 1,626-1,627 | 2,038-2,047 | 1,404-1,475 |
| `large_burst` | Before | 41-43 | 180-191 | 263-309 | 918-1,213 | 816-945 |
| | After | 32-33 | 160-163 | 342-543 | 864-1,789 | 1,032-1,341 |

The price is the median receipt between distant sites, whose target of 1.4 s is now missed by 0.23 s. Whether the pacing or the host lengthened the turnaround of `large_burst` is not known.
Its verifiers still take three times what the arithmetic of such batches needs. The figure includes deriving the generators and 31 idle seconds, and was not divided further.

On eight machines with one site lost, verifiers took 14 to 15 ms per update at an interval of 240 ms. A verdict followed its stored body by 0.23 s on average, 0.37 s at the 90th percentile and 0.70 s at the 99th.
A quarter of the proofs first waited at their holder, because its five polls were all waiting for the next batch. Half the interval would remove that wait too, for about 2.3 ms per update by count; it was not run.

## The fixed cost: missed

`curve25519-dalek` 5.1.1 is its latest release, and its IFMA backend is already selected at run time. Its bucket method takes 46 ns per addition and 33 additions per generator,
which are 72% of a lone verification. A search found no library that multiplies eight points per vector. Only the first row was built; the others are operation counts.

| Option | Result |
|---|---|
| Runs of 2,200 points, which avoid the library's growing buffer | 40% fewer page faults in the verifiers, and the same CPU: 2.9 and 2.9 s against 2.9 and 3.0 s. Not kept |
| The library's precomputed tables | 28 additions per generator, from 84 MB of tables that miss the cache |
| Stored multiples and windows of 15 bits, with `crrl`'s addition of 87 ns | 172,000 additions, or 15 ms |
| Merging terms first, as Bos and Coster do | Each scalar addition of 150 ns saves 1.6 vector additions |
| Half as many columns | Halves the fixed cost, but doubles the rows, which every verifier and coordinator decompresses. It loses from batches of three on, and banks of 0.2 could not take part |
| Cheaper conversions of the scalars | They are 4% of a lone verification |

At 4,096 parameters the fixed cost is 0.55 ms of a receipt of 35 ms, so it was left alone.

## Against Plonky3: missed

In a batch of 32 at 2,000,000 parameters, a proof took 2.6 ms, and the hash and projection of its masked update 2.3 ms. Plonky3 has taken 3.4 ms, without a masked update.
Three library calls make up about 3 ms: BLAKE3, the decompression of 260 points, and the multiplication. The project's own field arithmetic is 0.5 ms, so removing all of it would not close the gap.

## A wrong guess

Clearing fresh pages took up to 16% of the verifiers' samples, which suggested that the allocator returns memory too early. With `MIMALLOC_PURGE_DELAY=-1` it still took 9%, and in another run with the default it took nothing.
The likely cause is the first touch of a virtual machine's memory.
