# The baseline

Commit `0275e58b1b5b1f95c6d66934a1237b7e8bc09d5c`, tagged `baseline`, is the first on which the demo and `standard_burst.toml` pass. Later
versions are measured against it.

Its first run, on a 32-core machine with a load average of 60 to 75 from other builds:

| Round | Honest banks in the aggregate | Cheaters | Receipt p50 | p99 | Turnaround | Service CPU | Peak RSS |
|---|---|---|---|---|---|---|---|
| 1 | 2,940 of 2,940 | 0 | 70 ms | 7.8 s | 2.13 s | 107 s | 663 MB |
| 2 | 2,940 of 2,940 | 0 | 39 ms | 189 ms | 177 ms | 124 s | 686 MB |

The checker recomputed both aggregates and models exactly. The demo took 41 s.
