# Wake-ups, and the real round's CPU by thread

It continues [passes-over-bodies.md](passes-over-bodies.md). The goal was 0.7 times the CPU per update of release 0.5. **It is missed:** the result is 0.93 times.

All times are from otherwise idle virtual machines with 32 AMD EPYC cores, without AVX-512, and for a first round. So they include each bank's download of the model. `benches/service/cpu_by_thread.py` prints them.

## Where the CPU goes

These are three runs of `real_round_local.toml` at `9b24f9ba`, per update. The threads' figures include the start of the cluster.

| Threads | ms | Context switches |
|---|--:|--:|
| Ingest nodes, for banks: bodies, copies, model and step | 62-68 | 321-331 |
| Coordinators, for messages and computations: masks, commitments, folds, Raft | 59-63 | 210-213 |
| Ingest nodes, for messages and computations: folds, heartbeats, mapping memory | 27-30 | 126-127 |
| Verifiers | 26-27 | 21-22 |
| Coordinators, for banks | 13-14 | 152-156 |
| Handshakes, acceptors and the log | 8 | 90 |
| **The round** | **189-205** | |

A shorter round named its threads apart. Computations took 39 ms at the coordinators, 7 at the ingest nodes and 19 at the verifiers, and messages 17, 16 and 2. While its banks downloaded the model, the nodes used about 18 ms per bank.
A profile of 100 banks on two shared cores showed no function above 5% of a coordinator's threads, and wake-ups as the largest item of both kinds of node.

## Variants

The commit "Trial: select transport, thread and allocator variants by environment" selects them by an environment variable. The shorter round has 1,200 banks in 36 s, with the real round's rate in a burst of 12 s. Each variant ran **once**. The cores' speed drifted,
so the last column scales each run to the same time at the verifiers, whose work no variant changes. Differences of 2 ms are noise. The receipts' median was 1.29 to 1.32 s in all runs.

| Variant | ms per update | Scaled | Not kept, because |
|---|--:|--:|---|
| None, three runs | 164-166 | 165 | |
| One worker for messages instead of two | 164 | 160 | One core would limit [a spike](coordinator-cpu.md#threads-entries-and-memory) and large sums |
| One thread for banks instead of four | 164 | 160 | One core would limit a node's uploads |
| Huge pages for the heap, and no memory returned | 170 | 164 | Page faults fell from 950 to 50 per update, without a gain |
| Reads of banks coalesced for 25 ms or 256 KiB | 167 | 165 | No gain |
| The kernel's default time slice | 171 | 165 | No gain |
| Frames of 64 KiB from banks and of 257 KiB otherwise, and 512 KiB per write | 172 | 163 | No gain |
| CUBIC instead of BBR | 166 | 169 | No gain |
| All but CUBIC | 146 | 149 | Even this is only 0.9 times |
| All | 151 | 149 | |

## One timer for all connections

One thread for banks had 140 fewer context switches per update than four, although a connection never changes its thread. So timers had to be the cause. Each connection slept for 2 s, to see whether the credentials had been replaced, and a timer wakes its thread twice.
The first guess, the probes of each thread, was wrong: they run only once per heartbeat.

Now the connection that holds a lock reads the files for all, and the others wait for a notification. They then verify their peers at random times within 2 s, so a distrusted peer is still closed within 4 s.
A connection's task also polls its expiry, its trust and its keepalive only when those wake it. The two changes were timed together, with the budget for ranges, in three alternating runs of the real round:

| Per update | `9b24f9ba` | After |
|---|---|---|
| Context switches of the threads for banks | 479, 476, 487 | 339, 347, 339 |
| Their time at the coordinators, ms | 13.3, 14.0, 12.9 | 10.6, 10.2, 10.3 |
| Their time at the ingest nodes, ms | 65.3, 68.3, 61.8 | 63.7, 59.6, 62.9 |
| The round, ms | 198, 205, 189 | 196, 186, 193 |
| The round, as a multiple of the verifiers' time | 7.40, 7.63, 7.33 | 7.36, 7.25, 7.29 |

The gain in the whole round is within the runs' range. Only the switches and the coordinators' 3 ms are beyond it.

## Against release 0.5

`285464d6` alternated with `59bea741` on another machine, with a new seed. It also has the other changes since that release. Every run was valid.

| Code | CPU per update, ms | Receipt p99, s | Turnaround with nine dead uploads, s |
|---|---|---|---|
| 0.5 | 197, 196, 191 | 3.15, 3.15, 3.12 | 12.3, 12.4, 12.3 |
| `285464d6` | 187, 183, 182 | 3.14, 3.15, 3.12 | 12.3, 12.3, 12.3 |

The medians give 0.93 times. The unchanged verifiers also took 2% less in those runs, so about 0.96 is due to the code.

## What remains

No single item can give 30%. These gains are estimates, and none was built.

| Change | ms per update | Obstacle |
|---|--:|---|
| Fewer folds and fewer batches of proofs before the burst | 10 to 15 | Each delays those receipts |
| A plain TLS stream for bodies | 6 | [A second protocol](bodies-in-memory.md#cpu-per-upload) |
| AES-GCM from `ring`, on processors with VAES but without AVX-512. `aws-lc` has no such code | 4 | A second library of ciphers, which gains nothing on newer processors |
| One expansion for a claim and its sum | 3 | A claim precedes the acceptance |
| Threads that start only under load | 4 to 8 | A connection cannot move once it is open |
