# The service's CPU per byte

## Problem

At 2,000,000 parameters the service spent 190 to 230 ms per update, and a batch verified 0.59 times as fast as Plonky3, after a fixed cost of 12.7 ms.

A profile of all eight service processes shows where. The round had 300 banks in 8 s, four coordinators and a 22-bit modulus, before decisions were made in batches. It is **one run**, on 32 virtual
Zen 5 CPUs at a load average of 310. The burst took 117 ms per update:

| Work | ms per update |
|---|--:|
| Masks and projections: 18 expansions, 8 projections, 12 additions | 21 |
| Curve arithmetic: two verdicts, four commitment sums | 21 |
| Page faults, and returning memory | 10 |
| Sockets, in the kernel | 9 |
| Futexes, `epoll`, yields and preemption | 15 |
| Disk, in the kernel | 6 |
| Copies | 5 |
| TLS, BLAKE3 and CRC | 4 |
| HTTP/2 and rustls, without the cipher | 3.5 |
| Everything else | 22 |

## Decision

The pooled buffers are kept. **The vector code below is not**: `53147e6` is the last commit that has it. It was 900 lines of the project's own field, ristretto255 and AES-CTR arithmetic, on which every
verdict rested. It had no independent review, its tests ran only on CPUs with IFMA, and two verifiers with different CPUs would have run different code. It saved about 12 of 117 ms per update,
which does not pay for a primitive outside a maintained library. Without it, a batch at 2,000,000 still verifies 0.59 times as fast as Plonky3, after a fixed cost of 12 ms.

The gain can return through a library that multiplies eight points per vector. "Now" and "after" below mean `53147e6`.

## Roofline

A core runs two 512-bit AES rounds and two 512-bit multiplications per cycle. At an assumed 3.7 GHz, and for 125,000 vectors of 16 residues:

| Work | Bound, ms | Before | Now |
|---|--:|--:|--:|
| One mask: 14 rounds per vector | 0.24 | 0.62 | 0.46 |
| One claim: that, and 8 link tests of 2 multiplications | 0.51 | 1.25 | 0.81 |
| The generators of a batch: 8,192 points x 4 passes x 350 multiplications | 1.6 | 12 | 4.7 |

On this busy machine, a virtual CPU probably shares its core with another, which doubles each bound. That was not checked.

## Each change

Times are CPU times of one thread, in ms. The old and the new crate were linked into one program, and took turns; cells are the best of 5 to 400 turns, at load averages of 280 to 420.
The medians are up to twice as long.

| Change | Operation | 2,000,000 | 4,096 |
|---|---|--:|--:|
| Eight points per vector | Verify one proof | 17.9 to 7.5 | 0.87 to 0.43 |
| | Verify in a batch of 32, without the projection | 2.48 to 0.96 | 0.33 to 0.13 |
| | Add a commitment | 0.72 to 0.11 | 0.049 to 0.008 |
| | Audit | 15.3 to 9.7 | 0.60 to 0.36 |
| One accumulator per limb, and one multiplication for the factor 19 | Verify one proof | From 0.42 to 0.37 times the old time | |
| Masks in registers | Add one mask | 0.76 to 0.44 | Equal |
| | Add eight masks, each | 0.62 to 0.47 | Equal |
| That, and four rows per load of the factors | Check a claim | 1.25 to 0.81 | Equal |
| The four rows alone | Project a body from memory, 22 bits | 1.42 to 1.22 | Equal |
| | The same, 28 bits | 1.01 to 0.95 | |

At 4,096, a mask costs 0.03 ms and a claim 0.04 ms, of which the key exchange is most. They were left alone.

**Points.** `curve25519-dalek` puts the four coordinates of one point in a vector, and decompresses with scalar code. `proof-speed.md` had concluded that the rest was inside that library. No precomputation
through its interface helps: an addition there costs 150 ns, so tables of the generators would take 15 ms even with `crrl`'s 87. So the verifier has its own ristretto255, with eight points per vector.

- A multiscalar multiplication gives each lane one window and its own buckets, so lanes never conflict. Buckets move through 8 x 8 transposes; gathers were not tried.
- By operation counts, windows of 8 bits are within 20% of the best width from 500 to 24,000 points. They also make the digits the bytes of one sum.
- Every operation reduces its result, so one bound on the limbs holds everywhere. Lazy reduction would save up to a tenth, and need a bound per call.
- It handles public values only. The prover keeps the libraries.
- Tests compare the field with `crrl` at the limits of the limbs, and decoding, sums and products with `curve25519-dalek`. They run only on a CPU with IFMA. The module has had no independent review.

The only `unsafe` code is the call of each entry point, behind a token that proves the CPU's features.

**Against Plonky3**, in three runs at 2,000,000, a batch is now 1.16, 0.87 and 0.94 times as fast. BLAKE3 of the 7 MB masked update is over a third of what remains, and runs at its library's speed.

## Moving a body

A separate program sent 120 bodies of 5.8 MB over TLS to a node that copied them to a partner, and read each once for a fold. It took 41 to 48 ms per body with the bank's share, in every variant, so totals
could not resolve these changes. The figures are from two profiles of each, in ms per body, and from three counts of page faults.

| Change | Its own effect | Kept |
|---|---|---|
| Pooled block buffers | Zeroing 1.45 to 0.18, copies 3.8 to 4.3; faults 270-445 to 230-250 | Yes |
| Reading sockets 64 KiB at a time, as once before (`cee9632`) | `recvfrom` 3.2 to 2.95, copies 3.8 to 4.4 | No |
| Never returning memory to the kernel | Faults 190-270 to 130-160; no change in CPU that the runs resolve | No: a node would keep its peak |
| Hashing a block before projecting it; no thread pool for up to four masks | Not timed alone | Yes |

A TLS stream for bodies alone was not built. HTTP/2 has 2.7 ms per update, with all messages, and one of the three copies per hop.

## In the service

The machine's load made totals useless: valid runs took 63 s of CPU before and 80 s after, at different loads, and in the one alternating pair (76 s and 67 s) banks proved too late for the deadline.
**The target of 60 ms for each further update is not shown.** The functions' own samples, in ms per update of the burst:

| | Before, load 310 | After, load 390 | After, load 60 |
|---|--:|--:|--:|
| Curve arithmetic | 21 | 9 | 11 |
| Masks and projections | 21 | 17 | 20 |
| BLAKE3, which did not change | 1.4 | 1.7 | 2.1 |

BLAKE3 shows how much slower the cores were in the later runs, which also decided in batches.

## Failures and wrong guesses

- **Fusing through the `aes` crate's backend callback** needs no `unsafe` code. The compiler inlined it in one build (0.90 to 0.84 ms per mask) and not in the next (0.62 to 0.97), where a loop over the blocks became a call.
- **Four rows in a loop for the compiler to vectorize** was slower than one row: 2.08 to 2.64 ms per projection.
- **Page faults** were expected to come from the block buffers. With the pool they still took 7.6 ms per update in an overloaded run, whose nodes grew to 590 MB. Most are probably first touches of queued frames and of the round's sums.
- **A lighter load was expected to lower the CPU time.** At a load average of 60, futexes, `epoll` and sockets took two to five times as long as at 390. Waking an idle virtual CPU is the likely cause, but the two builds also differed in their messages.

## What remains

A body causes about 350 voluntary context switches, and each of its 46 blocks is handed to a blocking thread and written alone. Writing the blocks that are waiting in one call could save about 4 ms at a peak.
Sharing one expansion between a claim and its sum would save 6 of 18 expansions, or 3 ms. Neither was built. CPUs without IFMA gain nothing from the vector code.
