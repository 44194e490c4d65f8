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

## Growth from 1,000 to 12,000 banks

Four sites and their banks shared four cores, with 256 parameters, log-normal sizes, simulated disks of 125 MiB/s and 75 updates per second. Each row is one valid round. The cores were saturated, so the latencies are upper bounds.

| Banks | CPU per update, ms: leader, follower, all nodes | Coordinator, MB | Ingest node, MB | Snapshot, MB | Deadline to publication, s | Turnaround, s |
|--:|--:|--:|--:|--:|--:|--:|
| 1,000 | 9.6, 6.3, 43 | 87 | 70 | 0.7 | 0.05 | 0.10 |
| 4,000 | 8.2, 5.7, 39 | 187 | 136 | 2.5 | 0.09 | 0.24 |
| 12,000 | 6.9, 5.3, 36 | 423 | 309 | 7.2 | 0.23 | 0.73 |

So the CPU per update does not grow, a coordinator needs 31 kB per bank, and a snapshot 0.6 kB per bank and retained round. Snapshots follow the certificate, when the state has no commitments.

**The log was compacted at the worst time.** An update of 2,000,000 parameters takes 11 kB of the log, so 12,000 reach the limit of 128 MiB at about the deadline. That snapshot would have written 100 MB of commitments ahead of the log's syncs.
The limit now follows the roster. This was found from the log of 400 banks. The commitments stay in the state: they add 100 MB, which the log shares.

**Passes over the roster.** Deriving the weight classes for every fold took about 3% of a coordinator's CPU at 12,000 banks, and is now done once per round. Counting the classes of the accepted banks still takes 1.5%, and hashing their ids 0.9%.
Folds are paced in time, so those grow with the roster times the round's duration. At 2,000,000 parameters there are 25 times fewer folds. The ticks' passes took under 0.2%, and neither views nor heartbeats showed.

One cost still grows with the roster times the ingest nodes: a node that is short of memory asks for its settled bodies after each heartbeat, and the leader answers with a pass over all banks. By estimate that is 0.2 cores for 28 such nodes and 12,000 banks.

**A leader's loss.** With 12,000 banks, the leader was killed 5 s before the deadline. Its successor led after 0.8 s, and the round was published 0.45 s after the deadline. The banks' reconnections then starved the four cores, so 77 banks were late and the run was invalid.
The killed coordinator needed 9 s on those cores to replay the round. `status` was not timed.

## 12,000 banks of 2,000,000 parameters on machines

In the first run of `many_banks.toml`, the certificate followed the deadline by 5 s, and by 13 s with the leader's site lost. The hosts were busy: one coordinator that every majority needed lost 3.3 of its 8 cores.
A coordinator took 3.1 to 4.8 cores in the burst. Storing the participants took 0.11 to 0.21 s beside the mask sums, where their write alone would have taken 0.77 s.

| Observation | Cause | Change |
|---|---|---|
| Coordinators peaked at 0.9 GB in round 1, and at 1.7 to 2.2 GB with the site lost. They had 1.1 to 1.3 GB until 3 s before the deadline. Then nothing committed for 2.1, 3.2 and 3.5 s, which stopped the round's clock | Probably a snapshot on each of the three: the gaps follow the jumps of their memory, but no log shows it. The log took 15 kB per update and not 11, since the evidence grows with the nodes, so it reached the new limit of 197 MB | The limit allows 24 kB beside each commitment, and a compaction is logged. Large files are synced every 8 MiB, so a snapshot no longer blocks the log for its whole length. Neither gain is measured |
| After the loss, one fold of 546 bodies took 8.3 s, and no other ran | About half of them had one holder left, so another site had to read them. Paired sites put all those reads on seven nodes, whose links were full | None. The backlog was gone 10 s before the deadline. A limit on such bodies per fold would let the others pass, but the delayed ones are over 1% of the banks, and a late loss would leave more for the close |
| Seven folds failed in turn, one for each lost node | A new leader counts silence from its election | None: they took 0.6 s together. Avoiding a whole site after two failures would move all its bodies whenever two nodes are slow |
| Folds took 1 to 2 s in the burst | Each waits for the slowest of 28 nodes, some of which had no idle core. The calls were not traced | None |
