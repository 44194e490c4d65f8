# The check of the promises after the work on the limits

Four models that had written none of the code tested a release build of `cd78615e` for an hour, on one machine of 8 cores that compilers shared. They reported 29 bugs, each with a script and a control. [bugs/](bugs) has them.

| Part | What ran | Bugs |
|---|---|--:|
| The record of requests | 13 histories with 4 to 6 coordinators: about 1,160 rounds, of which 1,018 were recomputed bit for bit, 10,300 submissions, 440 faults, 24 evictions, and 34 additions or replacements. About 980 cheating submissions were refused, and 337 orders were each logged once | 3 |
| The limits | 250 rounds with random faults and about 95 directed ones: thin, lossy and one-way links, full and slow disks, 64 MiB for bodies, 300 open files, and an outage of 400 s. No wrong sum, lost receipt or panic | 3 |
| Banks | 57 PEFT, 35 Keras and 30 PyTorch programs, 56 forms of tables against pandas, 16 trainings of trees against XGBoost, and the intervals of 235 noisy results | 10 |
| Backups | Three runs with faults, SeaweedFS, SoftHSM and three tasks, of 1,391 rounds; nine scenarios for held rounds; 485 changed files | 13 |

The record did not check privacy, the slow uploads of L3 to L7, slow sites, full disks, lying sites or certificates. Nobody ran memory control groups, thousands of banks, rounds of 10 minutes, DDP, FSDP2, Opacus, or a rotation of the authority.

## Leads

- Two testers saw on-time banks refused as `late` while their cores were saturated, some of them 0.2 to 0.8 s before the deadline. Neither saw it with less load.
- Slow links cost 6 to 16 s per round at 2,000,000 parameters, against 3.3 s for two dead ingest nodes, in single runs.
- By reading, lease latencies that span an outage may make later leases four times as long.
- One election took 11.7 s with 4 of 6 coordinators up.
- In one run, exact trees of depth 6 differed from XGBoost on the pooled data by up to 0.107, apparently in one split. Sixteen other trainings matched within 7e-5.
- `TOTAL(100)`, and `Total` before a non-breaking space, still count as records of a CSV file. A float16 0.1 at a resolution of 0.1 has the quantile 0.

## The fixes

Two further models tested the fixes for half an hour, and reported ten defects, of which four were regressions. Six were fixed. The README lists three, and docs/trees.md states the larger trees. No tester has seen those six fixes.
19 evictions under load with up to 24 tasks succeeded, held rounds survived wiped disks and four replacements, and none of 60 damaged order records silently lost a revocation.
