# The writes before a certificate

## Problem

A coordinator signs a certificate only once its blobs are durable. On a disk of 125 MiB/s those writes, and no computation, were the largest part of the close. The times are lengths divided by that rate:

| Blob | 3,000 x 2,000,000 | 12,000 x 2,000,000 | 3,000 x 20,000,000 |
|---|--:|--:|--:|
| The participants, 8 or 20 kB per bank | 0.19 s | 0.77 s | 0.46 s |
| The model; FedAvgM's state doubles it | 0.06 s | 0.06 s | 0.61 s |
| The last fold | 0.04 s | 0.05 s | 0.46 s |
| The aggregate and the step | 0.03 s | 0.03 s | 0.2 s |

The plan was to stream the close by ranges. A profile at 20,000,000 parameters showed that this could not gain much: unmasking, the audit and the step take 0.7 core-seconds together and already use all cores,
and a pipeline cannot end before its disk does. So the two largest writes were taken out of the close instead.

## The participants

The list is sorted by bank, so no byte has its final offset before the last acceptance.

| Option | Verdict |
|---|---|
| Write it once the deadline has fixed the headers | One cheater among the last uploads shifts it. It also blocks the log's syncs at the deadline |
| Sign first and write later, since the log has the commitments | A lying leader could commit the certificate at once. A power loss at the other signers would then lose audit data |
| A format in the order of acceptance | The shortest code. But it tells every bank who was late, and a round that an earlier release has partly signed would get two certificates |
| **Append during the round, and sort with a manifest** | Chosen. It reuses the two files of a model with frozen tensors, with their repair, collection and salvage |

The close now appends 1 MiB or so, hashes the list from memory, and writes 7 bytes per bank. The list is no longer held as one buffer. A reader pays for decoding the manifest once per chunk.
Its gain was not measured alone, since one machine cannot run thousands of large updates; the first row above is the bound. With 12,000 small updates, storing the list and its Merkle root take 0.14 to 0.18 s while four coordinators share four cores.

## The model

A model follows from its base and its step, which is what banks rely on. So a record of those two hashes is as durable as the model, provided that the base has verified files on the same disk. The files are written once the log has the certificate.
A start and a salvage derive whatever has only a record. Deriving it in the maintenance instead would have needed no record, but that runs only with a majority.

The times are from the end of the audit to the signature, as medians over the coordinators in each of three rounds, with four banks, FedAvg and simulated disks. The two builds ran one after the other on four cores.

| Parameters | Before, ms | With the record, ms | Deadline to certificate before, s | After, s |
|--:|--:|--:|--:|--:|
| 2,000,000 | 90, 82, 86 | 25, 20, 23 | 0.32, 0.30, 0.25 | 0.24, 0.24, 0.22 |
| 20,000,000 | 793, 814, 773 | 137, 120, 95 | 3.4, 3.8, 4.2 | 2.9, 2.9, 3.2 |

The next round still opens within 0.02 s of the certificate.

## On machines

At 3,000 x 20,000,000 on 4-core coordinators, the certificate followed the last body by 4.4 s:

| Step | s |
|---|--:|
| The verdict and the batch | 0.2 |
| The last two folds, which overlap; each writes for 0.46 s | 1.9 |
| The mask sums: 120 MB into each coordinator and out of it | 1.0 to 1.4 |
| Unmasking, the audit and the step | 0.5 to 0.6 |
| Storing the result | 0.1 to 0.2 |

The participants took 0.08 to 0.19 s beside the mask sums. Coordinators peaked at 1.0 to 1.2 GB, and took 2.3 to 3 of their cores in the burst. So the first two rows of the table below are what remains.
With a site lost, folds fell behind, and the masks of 2,300 late acceptances then took 4 to 11 s more. Summing masks at the verdict would remove that too.

## Not done

| Change | Would gain, at 2,000,000 and 20,000,000 | Why not |
|---|---|---|
| Write a fold while its ranges arrive | Up to 0.04 and 0.46 s | A fold has no timeout, so a slow one would hold a writer, and abandoned sums would have to be deleted before their successor is known |
| Sum and send the masks during the last fold | About 0.07 and 0.5 s | The sums would run ahead of the signer's chain, and a failed fold would need them rolled back |
| Write the aggregate during the step's encoding | 0.01 and 0.1 s | Too little |
| Keep the mask sums packed | 60 of a coordinator's 760 to 860 MB at 20,000,000 | Every addition would unpack them. That peak is three mask sums, two releases, a fold, the aggregate and two models |
