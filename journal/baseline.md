# The baseline

Commit `0275e58b1b5b1f95c6d66934a1237b7e8bc09d5c`, tagged `baseline`, is the first on which the demo and `standard_burst.toml` pass. Later
versions are measured against it.

Its first run, on a 32-core machine with a load average of 60 to 75 from other builds:

| Round | Honest banks in the aggregate | Cheaters | Receipt p50 | p99 | Turnaround | Service CPU | Peak RSS |
|---|---|---|---|---|---|---|---|
| 1 | 2,940 of 2,940 | 0 | 70 ms | 7.8 s | 2.13 s | 107 s | 663 MB |
| 2 | 2,940 of 2,940 | 0 | 39 ms | 189 ms | 177 ms | 124 s | 686 MB |

The checker recomputed both aggregates and models exactly. The demo took 41 s.

On an idle 32-core machine (Zen 3), as the range over all rounds:

| Workload | Runs | Receipt p50 | p99 | Slowest | Turnaround | Service CPU | Peak RSS |
|---|---|---|---|---|---|---|---|
| `standard_burst` | 3 | 33-37 ms | 65-139 ms | 89-252 ms | 84-96 ms | 100-111 s | 271-357 MB |
| `standard_failover`, round 2 | 1 | 33 ms | 1.32 s | 1.57 s | 2.34 s | 98 s | 392 MB |
| `standard_spike` | 3 | 354-370 ms | 458-498 ms | 471-514 ms | 89-93 ms | 36-37 s | 453-523 MB |
