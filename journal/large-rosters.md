# Rosters of 10,000 and 30,000 banks

## Problem

A coordinator should serve 30,000 banks within 8 cores and 2 GB. A small dimension shows what grows faster than the roster.

## Measurement

One 8-core virtual machine ran four sites, each with a coordinator, an ingest node and a verifier, and the banks. They sent 256 parameters at 400 per second.
Each row is one valid round with every bank in the aggregate, from a build without link-time optimization.

| Banks | Busiest coordinator, ms per update | The others | Coordinator's memory, MB | Deadline to publication, s | Turnaround, s |
|--:|--:|--:|--:|--:|--:|
| 3,000 | 3.2 | 2.2 | 105 | 0.05 | 0.13 |
| 10,000 | 3.0 | 2.2 | 249 | 0.29 | 0.57 |
| 30,000 | 3.6 | 2.8 | 643 | 0.66 | 2.34 |

The busiest coordinator thus needs about 3 cores at 800 updates per second, and 20 KB per bank. The machine was too small to saturate it, so its limit was not found.

One function grew with the square of the roster. To choose a bank's source of the model, each request counted the banks with a lower id. That took 3.5% of the coordinators' CPU at 30,000 banks,
and was not among the first 16 functions at 10,000. It is now a binary search; the rounds were not run again.

## What this does not show

At 2,000,000 parameters a commitment has 8 KB, so 30,000 of them take 240 MB in the state, and again in the list of participants. The masks add several milliseconds per update. Neither was measured at this roster.

## 12,000 banks with sizes

The same four sites ran 12,000 banks with log-normal sizes and 16 parameters, at about 120 per second. Four cores were too few, so the run was invalid, and only its profile counts.
A coordinator took 3.3 ms per update, the leader 4.4 ms, and each 460 MB at most. Half of that time went to the banks' connections.

Only `WeightClasses::assign_weights` grew with the square of the roster, and it had 0.3% of the samples: each fold counts the classes of all accepted banks again. Since then, each fold also derives the classes and hashes the accepted sequence three times.
By operation counts that is 7 ms per fold at 30,000 banks, or 2% of a core at 2,000,000 parameters, where folds are 0.4 s apart. Neither a snapshot nor a change of leader was timed at this roster.
