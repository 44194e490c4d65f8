# Measuring Flower

## Problem

Turnaround and CPU per update mean little without a peer. [flower-comparison.md](../docs/flower-comparison.md) has the method and the results.

An earlier measurement of release 0.1, with a harness outside this repository, had 300 clients and 2,000,000 parameters on 16 cores. Turnaround was 0.84 to 0.95 s against 4.1 to 4.7 s for Flower's
FedAvg over gRPC, and service CPU per update was 220 to 240 ms against 50 to 60 ms.

## Options for Flower's set-up

| Option | Verdict |
|---|---|
| SuperLink and SuperNodes | Not measured. They store messages and poll for them, which a stream avoids |
| SecAgg+ over the stream, through a small `Grid` | Chosen, since the workflow needs only `send_and_receive` |
| Several clients per process | Rejected: gRPC would share one connection among them |
| A running sum | Kept as a mode. At 4,096 parameters it gains 0.04 s |

The running sum ran alone with 300 clients and 2,000,000 parameters, on a host that withheld about 40% of the requested CPU time. These two rounds each do not rank the settings:

| glibc | Turnaround | CPU per update | Server's memory |
|---|--:|--:|--:|
| Defaults | 7.9, 8.8 s | 70, 55 ms | 14 GB |
| Keeps buffers of up to 32 MiB | 5.5, 11.3 s | 68, 45 ms | 15 GB |

The script also sets one arena, which was not measured at this size.

## Three runs at 2,000,000 parameters

These are of `514595d` with the 4-bit step. Cells give the turnaround in s and the CPU per update in ms, for both rounds. The last column is the time that the virtual CPUs waited for their host.

| Run | proofgate | FedAvg | Running sum | SecAgg+ | Waiting, s |
|--:|---|---|---|---|--:|
| 1 | 0.63, 0.68; 302, 283 | 28.8, 4.9; 205, 106 | 5.3, 3.6; 56, 49 | 49.3, 51.2; 266, 293 | 891 |
| 2 | 0.36, 0.48; 257, 234 | 5.6, 4.0; 59, 49 | 4.8, 3.8; 51, 46 | | 44 |
| 3 | 0.40, 0.50; 261, 236 | 5.7, 4.2; 61, 52 | 4.9, 3.6; 55, 45 | | 129 |

With the exact step, one earlier run on a busy machine gave proofgate 0.66 and 0.62 s, and 271 and 279 ms.

## What went wrong

- Python 3.11's fork server does not preload `__main__`, so it now preloads the client's module by name. Before that, a small run took 1,950 CPU-seconds.
- At 2,000,000 parameters, the simulator's run was invalid with rounds of 26 s and of 30 s: the banks prove on the same machine. The workload now has 38 s, which a machine that runs other work missed in one of two runs.
