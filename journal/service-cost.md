# The service's CPU per update

"Idle" is a virtual machine with 32 AMD EPYC cores, without AVX-512, that ran nothing else. Each session of measurements got another one, and their
speeds differ by up to 1.5 times, so only rows of one table compare. Rows are **one run each** unless stated.

## Problem

Signed evidence and streamed bodies had been timed only on a loaded machine. On an idle one, they had made small updates slower:

| One round | Commit | Receipt p50 / p99, ms | Turnaround, ms | Service CPU, s |
|---|---|---|--:|--:|
| `standard_burst` | `cf1131c` | 36 / 61 | 177 | 125 |
| | `eee2013` | 46 / 79 | 180 | 158 |
| The same with four coordinators, and with tracing | `eee2013` | 59 / 93 | 298 | 211 |
| `standard_spike` | `cf1131c` | 369 / 621 | 232 | 44 |
| | `eee2013` | 970 / 1,321 | 574 | 63 |
| `standard_failover` | `cf1131c` | 45 / 1,276 | 2,473 | 141 |
| | `eee2013` | 45 / 1,058 | 1,202 | 153 |

The goal was also to halve the CPU per update of `cf1131c`, at 4,096 and at 2,000,000 parameters.

## Roofline

Four coordinators, on Zen 5 cores. The unit costs are from [uploads.md](uploads.md) and from the proof crate's benchmarks.

| Work per update, ms | 2,000,000 | 4,096 |
|---|--:|--:|
| Two copies: TLS, socket, BLAKE3, CRC, projection | 14 | 0.1 |
| Forwarding one copy, and serving the result | 5 | |
| Two verdicts: in a batch, or alone for small ones | 10 | 2.0 |
| Six mask claims | 8 | 0.3 |
| Twelve additions to mask sums, four to commitment sums | 9 | 0.8 |
| The fold | 1 | |
| Twelve signatures, on each replica | 2 | 2.4 |
| **Sum** | **49** | **5.6** |

Each receipt also takes about 33 calls between processes and 30 syncs, unless submissions are so frequent that they share them. That is the gap at 4,096:
on the idle machine, futexes, `epoll` and syncs had 24% of the samples, and HTTP/2 with TLS and TCP 17%. At 2,000,000 the profile was flat: masks 19%, curve
arithmetic 19%, AES-GCM 6%, copies 6%, page faults 4%. A cluster of 4 coordinators and 4 verifiers with almost no banks used 0.4 cores, on a loaded machine,
for heartbeats, ticks and probes. In a round of 40 s with 300 banks, that alone is 50 ms per update.

## Changes

| Change | Its own effect |
|---|---|
| A partner returns its signed report, and the bank's node logs all reports in one entry | Four entries instead of five, and the partner of a small body waits for no commit. Not timed alone. A report is now signed per body, not per batch |
| A coordinator holds a small body's header until the reports can share its entry | Three entries. CPU 52.2 to 50.4 s, p99 46 to 44 ms, written 351 to 316 MB |
| Signatures of submissions are verified before the state's write lock is taken, on up to four threads | In a spike of 1.4 s, each replica had spent 0.7 s applying entries under that lock, which every request needs. Timed only in the result below |
| A verifier's leases are up to 100 ms apart while the round is open, unless the last was full | Together with three dropped options below: CPU 77.6 to 74.7 s, of which verifiers 18.3 to 17.4 s; p99 722 to 684 ms |

The small runs had 1,500 banks at the rates of `standard_burst`. The large ones had 300 banks x 2,000,000 in 5 s, and four verifiers of one thread. All had four coordinators.

Wrong guess: that two commits fewer would save a third of the CPU. Entries that are proposed together already shared their syncs and their AppendEntries.

Wrong guess: that lone proofs made the verifiers expensive in the large run. They were 90% busy, so they batched anyway. The delay should matter where verifiers
have idle threads, as in the result below, but was not timed alone there.

## Result

Three alternating runs of each commit, on one idle machine, with three coordinators unless stated. `docs/performance.md` has the method. The gains at 2,000,000 include
the proof crate's narrower rows and faster mask sums, which were not timed apart from the changes above.

| Workload | Commit | Receipt p50, ms | Receipt p99, ms | Turnaround, ms | Service CPU, s | Of that, verifiers |
|---|---|--:|--:|--:|--:|--:|
| `standard_burst` | `cf1131c` | 18-19 | 31-36 | 96-99 | 70-72 | 21 |
| | `8a9482b` | 24-25 | 40-41 | 104-118 | 88-93 | 23-24 |
| The same, four coordinators | `8a9482b` | 28-30 | 43, 44 and 55 | 111-115 | 115-121 | 24-25 |
| `standard_spike` | `cf1131c` | 39-42 | 64-75 | 89-112 | 27-30 | 8-9 |
| | `8a9482b` | 127-155 | 258-305 | 109-113 | 33-34 | 7 |
| `large_burst` | `cf1131c` | 401-431 | 769-909 | 922-1,099 | 82-86 | 34-36 |
| | `8a9482b` | 296-352 | 658-888 | 887-1,053 | 57-61 | 14 |

| Target | Result |
|---|---|
| The standard workloads are no slower | **Missed.** The burst's median is 30% longer, and the spike's p99 four times as long |
| Four coordinators: turnaround under 250 ms | Met |
| Four coordinators: receipt p99 under 50 ms | Met in two runs of three |
| Half the CPU at 2,000,000 | **Missed:** 0.71 times |
| Half the CPU at 4,096 | **Missed:** 1.27 times in the burst, 1.15 times in the spike |

The burst's CPU was 1.26 times the release's before these changes too, on a slower machine, so they show no gain there. The spike's fell from 1.42 times.
What keeps the spike's latency up is unknown. Before the signatures left the write lock, its longest stage was from storing a body to its entry being applied.

## Tried or considered, and dropped

| Option | Result |
|---|---|
| 2 workers per runtime instead of 4 | Small: CPU 47.9 against 50.4 s, the same latency. Large: 72.6 against 74.7 s, but p99 892 against 684 ms |
| 1 worker per runtime | Small: 43.0 s, p50 27 against 25 ms, turnaround 118 against 95 ms. One thread would also decrypt every copy |
| Reading sockets 64 KiB at a time, where rustls reads 4 KiB (`cee9632`) | In the 74.7 s above. `recvfrom` took 2.4 times the samples of decryption, against 2.3 and 2.9 without it |
| HTTP/2 frames and TLS buffers of 512 KiB between nodes; freeing memory after 20 s instead of 1 s | Both are in the 74.7 s above. The largest process grew from 331 to 366 MB |
| Keeping a report in the state until its header arrives | It saves the commit in sequence but no entry, and any node could fill the state with reports |
| Adding a mask to the sum while its claim is checked | A claim precedes the acceptance, and only one of a subset's two holders checks it. The signer would have to subtract masks again |
| Streaming the verifier's download of a whole body through the projection | A stand-in's parent, which has the coordinator's keys, would parse the proof |

Not tried: omitting the empty AppendEntries that announces a commit to a follower on which nobody waits. Those are 9 of the 33 calls.
