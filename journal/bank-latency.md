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

## Not built

- **Skipping the dummies** would save about 3% more, and let the service estimate an update's sparsity from the proving time.
- **Uploading the masked update during the proof.** It could start after the masks, some 400 ms earlier. But the signed header names the digest of the whole body, so a node would store megabytes that no header covers yet.
  The submission would also be sent before it is saved: a bank that crashed would have to prove again, and its first bytes would be wasted. It needs a second kind of header, and a resumable upload whose tail does not exist yet.
- **Keeping freed pages** (`MIMALLOC_PURGE_DELAY=-1`) removed 6% of the page faults, and no measurable time.
- **Storing the generators** would save the command line at most half of their 14%, since both libraries load only compressed points.
