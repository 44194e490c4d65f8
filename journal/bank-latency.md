# From `submit` to the first byte

## Problem

`proofgate submit` took about 1 s of one core at 2,000,000 parameters. A profile of release 0.4, with a roster of 3,000 and default settings:

| Part | Share |
|---|--:|
| Point additions of the row commitments | 27% |
| The lookup's tree and the sumchecks | About 20% |
| The kernel, mostly first touches of 150 MB | 25% in the profile; 10% to 15% by `time` |
| Deriving the generators, for both curve libraries | 14% |
| Seeding the TLS library from CPU jitter | 2% |
| Reading, hashing and quantizing | About 3% |

A Rust or Python bank derives the generators while it trains. Only the command line pays for them after `submit`.

## Low bits and outliers

The rows were committed bit by bit, with 11 bits for `B = 699`. But the public norm bound says that at most `N / h^2` coordinates reach the magnitude `h`: 125,000 of 2,000,000 for `h = 4`. So the prover
commits to three low bits of every coordinate as before, and to each outlier with one addition, into a bucket for its high part. Dummy additions pad the outliers to the public limit. The number of additions thus still does not depend on
the update, and no byte of a proof changes. By count, they fall from 2.0 to 0.65 million.

Whole proofs on one thread of a shared AMD EPYC, release builds taking turns in one process, with heavy-tailed updates. Times are the best / median / worst, in ms.

| Coordinates | `B`; L2 bound | Turns | Before | After | Median ratio |
|--:|---|--:|--:|--:|--:|
| 2,000,000 | 699; 1,414 | 7 | 550 / 623 / 768 | 425 / 437 / 467 | 0.69 |
| 2,000,000 | 32,767; 32,767 | 5 | 902 / 969 / 978 | 705 / 713 / 714 | 0.74 |
| 200,000 | 699; 699 | 9 | 61 / 62 / 69 | 44 / 45 / 52 | 0.73 |
| 4,096, which does not use buckets | 32,767; 32,767 | 21 | 5.6 / 7.6 / 7.9 | 5.5 / 7.6 / 37 | 1.01 |

The price: the scan branches on each outlier, so the time depends a little on their number.

## Syncs

Between the proof and the first byte, the bank synced three files and two directories in turn: the round in which it sent the update, the update's digests, and the submission. Only the link that makes the submission visible must follow the others.
The three files are now synced at once, so three syncs in sequence remain of five. The gain was not measured. `upload.json` and `upload.lock` are no longer written.

## Rejected: uploading the masked update during the proof

It could start after the masks, some 400 ms earlier. A bank gains the lesser of that and its upload time:

| Link | Upload of 7.3 MB | From `submit` to the last byte, with a proof of 0.55 s | Gain |
|---|--:|--:|--:|
| 1 Gbit/s | 0.06 s | 0.61 s | 0.06 s |
| 100 Mbit/s | 0.58 s | 1.13 s | 0.4 s |
| 20 Mbit/s | 2.9 s | 3.5 s | 0.4 s |

These are computed, not measured. The turnaround gains nothing: a bank that follows the advice ends its upload 16 s before the deadline, and would only train 0.4 s longer, of 600.

It would not leak the update, since a crash leads to a new proof with new masks. But it costs three things that the service relies on:

- **A node would hold megabytes that no signed header covers.** Enrollment, the limit of three attempts, resumption and the copy are all keyed by the digest of the whole body, which includes the proof.
- **The body would be read twice.** Its projection needs the challenge from the proof, which is why the proof comes first. Both holders would project after the last byte, on the path to the receipt.
- **Bytes would be sent before they are saved.** A bank that crashed could not resume them, and ranks would each send their own masked update before one submission wins.

## The command line

[The three interfaces](../docs/proof-performance.md#from-submit-to-the-first-byte) were timed in turn. The command line is 0.1 s behind the libraries on a small model, and 0.15 to 0.5 s on a large one. On a Zen 3, seeding the TLS library
from CPU jitter is 45% of a small submission's CPU, and the generators are 14% of a large one's.

**Seeding on a second thread while the files are read gained nothing measurable**: medians of 15 alternating calls were 534 and 517 ms at 2,000,000 parameters on four cores, with minima of 447 and 462, and 89 ms for both at 4,096. Not kept.
`AWS_LC_SYS_NO_JITTER_ENTROPY=1` at build time should remove that cost from every command. It changes where TLS gets its entropy, and was not tried.

## Not built

- **Skipping the dummies** would save about 3% more, and let the service estimate an update's sparsity from the proving time.
- **Keeping freed pages** (`MIMALLOC_PURGE_DELAY=-1`) removed 6% of the page faults, and no measurable time.
- **Storing the generators** would save the command line at most half of their 14%, since both libraries load only compressed points.
