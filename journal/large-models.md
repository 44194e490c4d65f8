# 2^26 parameters and 4 GiB of frozen tensors

## Problem

A model of 10.3 million parameters was refused, at a limit of 2^23. At 64,000,000 parameters one vector of residues has 256 MB, and the service
should stay within 2 GB plus the model's own state. All runs were on a 32-core AMD EPYC (Zen 5) at load averages of 30 to 190, so memory is reliable and times are not.

## What raising the constant would have broken

These were found by reading the code, before the first run.

| Place | Failure | Change |
|---|---|---|
| The product of a row with a link test | At 2^26 coordinates the old rule gives 2^18 columns, and 15 + 31 + 18 bits overflow an `i64`. An honest update at the coordinate bound could have got an invalid proof | At most 2^17 columns |
| A released mask sum | One message of 200 to 260 MB, against a limit of 128 MiB and a timeout of 30 s | Shards of 1 MiB, 32 in flight, each with its own nonce |
| Unmasking | Each release existed as ciphertext, plaintext and residues, and the masked sum twice | Shard by shard and in parallel, in the memory of the masked sum |
| A fold | The previous sum and the increment were both unpacked whole, and packing made a temporary copy | Range by range, into the output |
| Checking the stored model | It was read whole into memory | Hashed one chunk at a time |
| Copying a blob | A timeout of 120 s at any length | 1 s more per 10 MB |
| The simulator | Eight proofs of 3.5 GB each on a machine with 32 GiB | At most 2^27 coordinates are proven at once |

By a count of the buffers, a coordinator would have held about twenty vectors. That version was not run.

## Memory of a coordinator, 64,000,000 parameters

| Version | Round 1 | Round 2 |
|---|--:|--:|
| The changes above, 3 banks in turn | 2.27 GB | 2.62 GB |
| Superseded blobs evicted, the aggregate encoded without growing its buffer, no copy of shared sums | 2.50 GB | 2.57 GB; 2.60 GB in round 3 |

The second row gained nothing that one run could show. Its copy of the sums occurs only when a bank is accepted after the deadline, which these runs did not have. An earlier
run of the simulator, with six banks that sent in the last ten seconds, peaked at 2.3 to 2.9 GB. The live data is about 2 GB: three mask sums, the model, the masked sum in both
forms, and two releases. The rest is probably memory that the allocator has not yet returned when the next model and the aggregate are allocated.

The goal holds if the model's state is the old model, the new one and the aggregate (0.66 GB), and is missed by 0.3 GB if it is one model. The next step would be to keep the mask sums packed.

## Frozen tensors

They cross the network once, as intended, also at 2^32 bytes. The run at that size showed that a coordinator holds two models (8.7 GB) and needs 20 to 30 s to copy, hash and write the next
one, which raised `round_stalled` in a healthy round. That timeout now grows with the model. Sharing the frozen part between rounds would remove both costs, but the model hash is the
SHA-256 of the whole file, whose trained tensors come first. Hashing only the trained part needs a new model format, and was not attempted.

Storing them once needs none. These options were weighed, and only the last was built:

| Option | Verdict |
|---|---|
| Reflinks of the unchanged ranges | ext4 has none |
| Content-addressed chunks of every blob | Thousands of files and a reference count for each, for one kind of blob that gains |
| A difference from an earlier whole model | The base keeps its trained weights beyond their retention, and once it has expired no peer can restore it |
| Hard links to one frozen file | They count references for free, but a repair replaces only one link, and a plain copy of the directory multiplies the bytes |
| **One file of frozen tensors, named by its BLAKE3 hash, and one file per model that names it** | Chosen |

A model is still checked against its SHA-256 hash in every read, so nothing rests on the new files being right. The price of sharing is that one corrupt file affects all retained models of a coordinator.
Each write therefore compares the frozen file with the model in memory, and replaces it if they differ, which repairs every version at once. A write thus hashes and reads the frozen bytes, where it wrote and synced them.
The budget of the checkpoints still counts whole models, since the replicated state knows only their lengths.

## The three interfaces

| Submitting, relative to Rust in the same round | CLI | Python |
|---|--:|--:|
| 64,000,000 parameters, before (two rounds) | 1.13, 1.23 | 1.31, 1.02 |
| The same, after (three rounds) | 1.30, 1.16, 1.10 | 1.05, 0.76, 0.91 |
| A frozen base of 500 MB, before | 2.4, 3.3 | 1.6, 1.6 |

The gap was largest with a frozen base. Python copied every frozen tensor in order to submit, and every tensor in order to read one; it now does neither. That case was not timed again, and the
row "after" also leaves Python's copy of the model out of the timed part. Each new process derived the generators on one thread, and now uses all cores, which the noise hid. The CLI must
read and hash its base in every call, 8 to 10 s for 4 GiB. That is its remaining gap.

A later comparison on an idle machine found no gap above 16%, but a fault that all three shared. Without link-time optimization, the Gram matrix's `fold` was not inlined into its vector versions, and the
matrix took 45% of a submission's CPU at 64,000,000 parameters. With a plain loop, proving 32,000,000 on 8 threads took 5.2 s against 8.7 s, in one concurrent pair on a busy machine. The default build was not compared.

## Refusing from the header

Whether a pair of tensors named like a mean and a variance is trained depends on their values, so the header alone gives only a lower bound of the dimension. The early check leaves
such pairs out, and the import checks again. It runs the real import rules on a zeroed buffer whose pages are never touched: files of 4 to 6 GB were refused in 20 ms and 14 MB.
