# The cost of an idle cluster, and of a small update

All runs were on virtual machines with 8 AMD EPYC cores, whose hosts were busy: the CPU time of one binary varied by a quarter between runs. Context switches
varied much less, so they rank the changes.

## The idle cluster

Four coordinators and four verifiers used 0.31 cores far from the deadline. The profile was flat, apart from a quarter of the samples in the kernel's task switch. There were 1,030 context switches
per second, at 0.3 ms each: waking an idle virtual core, with cold caches, costs more than anything that the thread then does. A Tokio timer of over 64 ms wakes its thread twice,
once to move to the finest wheel and once to fire, so a probe every 100 ms was 20 switches per second.

| State, one run each | Cores | Switches per second |
|---|--:|--:|
| Before | 0.31 | 1,032 |
| All changes below, but for the thread that detects a suspension | 0.093 | 530 |
| The same with 2 workers per runtime instead of 4 | 0.094 | 409 |
| The same with 1 worker | 0.065 | 254 |
| All changes | 0.125 | 542 |

On a quieter host, three alternating runs gave 0.063 to 0.076 cores and 460 switches, against 0.23 to 0.25 cores and 1,870 for release 0.2.

The changes were timed together. The thread names show the probes' own gain, 0.031 to 0.008 cores, and that of the verifiers' heartbeats, polls and pings, 0.039 to 0.010.

| Source | Before | Now |
|---|---|---|
| A node's heartbeat | Every 350 ms, to stay below the 500 ms of a suspect | Every 800 ms. The leader declares the cluster quiet, and starts the node's silence 700 ms later |
| Raft's heartbeat | Every 100 ms | Every 200 ms. The lease and the election timeout are the same |
| Polls of the coordinators; the exchange of history | Every 2 s; every second | Every 3 s; every 4 s, while quiet |
| Keepalive between nodes | A timer for each call, and a ping every 500 ms during a long poll | One check for a call that has waited 200 ms, and one after 3 s without a response |
| Probes of the banks' two runtimes | Timers of 100 ms | One probe with each heartbeat |
| Joining, sampling and saving the history, the handover | Timers of 100 to 500 ms | They wait for a view, an entry or an edit |

The quiet interval now ends 6 s before the deadline instead of 5 s, so a node that fails during it still counts as lost at the deadline. A large upload, or a failed call to the leader, ends it at once.

**A failure.** Probes on demand do not see a process that was stopped, and a stuttering follower raised no alarm. A plain thread that sleeps for 100 ms now detects that, for 0.004 cores.

**Not chosen.** One worker per runtime would halve the switches, but would also decrypt every copy of a large body on one core. Rarer ticks need another cap on one tick, which is a rule of the replicated state.

## A small update

At 70 updates per second, four sites make 230 context switches per update. Of the samples, system calls have 34%, of which futexes 12%, syncs 6% and socket writes 6%. Proofs have 10%, signatures 7%,
and no other function of the service over 3%. So no single fix halves the CPU; only fewer messages would, and a receipt cannot wait for fuller batches.

The workload below is `standard_burst` with four coordinators, and 1,200 banks in a round of 30 s.

| Option | Service CPU, s | Receipt p50, ms | Switches per second at the peak | Runs |
|---|--:|--:|--:|--:|
| Before the idle changes | 49 | 30 | 16,500 | 1 |
| After them | 40 and 49 | 27 and 31 | 15,500 and 17,400 | 2 |
| 2 workers in each runtime | 42 | 34 | 12,000 | 1 |
| 1 worker in each runtime | 34 | 29 | 7,600 | 1 |
| 1 worker for banks only | 48 | 38 | 13,600 | 1 |

In the whole burst on 32 cores, one worker took 99 s against 109 s, with a p99 of 164 against 68 ms on a busier host. Four workers stay.

Two thirds of a receipt's latency were its two log entries, since it waits half an interval for the first and a whole one for the second. These runs alternated on three machines, with tracing:

| Interval between entries | Receipt p50 of six runs, ms | Mean service CPU, s |
|---|---|--:|
| 12 ms | 32, 32, 34, 34, 54, 64 | 53.9 |
| 8 ms | 27, 27, 29, 32, 38, 40 | 56.7 |
| 6 ms | 22, 24, 24, 32, 34, 47 | 56.5 |

The p99 followed the host, from 50 to 204 ms. The interval is now half of the latest commit's duration, between 6 and 12 ms, so distant sites and a saturated log keep the larger batches.

## The leader's death near the deadline

`standard_failover` with 1,200 banks had a turnaround of 1.48 to 1.61 s, against 1.10 to 1.20 s for 0.2, although the election took as long. A header that shares its batch's entry outlasts the election, and so counted as slow.
With one coordinator dead, that made a majority impaired for 0.4 s more. A header whose wait spans a new term no longer counts, and the turnaround is 1.15 to 1.25 s.

## The spike

On a 32-core machine whose host withheld a fifth of its time, the spike's p99 was 1.0 to 1.3 s, and its longest stage was storing the body: a median of 250 ms.
Eight workers per runtime gave 1.5 s, and an entry every 4 ms 1.7 s, one run each. The first guess, serial direct writes, was wrong: small bodies use the page cache. The cause was not found.
