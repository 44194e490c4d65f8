# The simulator

## Problem

The service must be tested as real processes, under the burst and under faults, on one machine that also runs 3,000 banks.
The banks and the measurements compete with the service for the same cores and disk, so the main risk is a figure that
measures the simulator. The second risk is a run that passes because part of it silently did not happen.

All figures here come from a shared 32-core machine at a load average of 45 to 330. They show what works, not how fast it is.
Options marked "not built" were rejected on reasoning alone.

## Decisions

| Question | Chosen | Rejected |
|---|---|---|
| How banks get their schedule | Every process derives all of it from the seed and follows the announced rounds. `simulate` starts the same `load` command that runs across machines | A controller that sends each bank its turn (not built): a second code path, and a channel that fails with the network |
| When banks prove | In send order, during the first quarter of the round. The proof waits on disk | All at the opening (not built): 30 s of CPU in the previous round's turnaround. Just before sending (not built): proving lands in the burst |
| When banks read the next round | At their proving time, since that read syncs files | At publication (not built): 3,000 banks' syncs inside the turnaround |
| Partitions | A CONNECT proxy per node that holds data back | Firewall rules or namespaces need privileges. Closing connections is kinder than a real partition |
| Ports | Below the ephemeral range, locked by a UDP socket of the same number | Port 0: an outgoing connection can take the port while its node is down. Lock files: they need a shared directory |
| Leftover processes | A process group per child, and the parent-death signal, requested from a thread that never ends | A signal handler alone misses SIGKILL. Linux ties that signal to the spawning thread, so a pool thread would kill its children when it retires |
| Scanning bodies | Hard links before the deadline, scanned afterwards at the lowest priority | Scanning before the deadline (not built) reads 150 MB in the burst, and 50 GB at full size. Scanning only at the end sees no body |
| A thief's proof | The thief prepares its victim's submission in the victim's state directory, where the first writer wins, and signs those bytes | A fresh proof under the victim's id never tests a thief who sends the same bytes first. Seeded proofs would make masks predictable |
| Receipts in long runs | Asked for again ten rounds later, with the default retention | Retaining every round (not built) would hide whether memory stays flat |
| Bank fsync | On | A memory file system for bank state would remove the banks' load from the service's disk, but runs the library as no bank does |

## Measurements

- **Huge pages.** The allocator requests them, and a bank process had 21 MB of anonymous memory: 6 GB for 300 processes.
  With `MIMALLOC_ALLOW_THP=0` it has 7 MB. Only bank processes get that setting, so the nodes are measured as deployed.
- **Schedule.** At load 46 the latest send of the standard burst was 23 ms behind its time, and the 301 recorders' estimates
  of the deadline were within 20 ms of each other. At load 90 the latest was 0.83 s behind.
- **Demo.** Six rounds took 64 s on two cores that other work also used, for 65 s of CPU, and every honest bank got its
  receipt. PR-AUC went from 0.031 to 0.059, 0.265, 0.493, 0.604, 0.680 and 0.735. The default is now five rounds.
- **Faults.** Random workloads 1 to 60 passed. So did the standard failover workload at a load above 200.

## Failures

- `load` exited when it started before the operator had enrolled the banks, and `check` then passed the remaining
  histories, which covered 10 of 20 banks. `load` now waits, and `check` counts the banks.
- The first version cut its timeout to 15 s as soon as a majority of coordinators had lost a disk at any time, even if each had
  rejoined long before. A slow but healthy round could have been reported as an excused stall. The short timeout now runs only
  while there is no leader. This was found by reading, not by a run.
- In the first standard burst, at load 90, the receipts of the first 10 s all arrived at about the same time, up to 11 s late.
  The guess was the banks' directory syncs, but a second run at load 46 had a maximum of 0.47 s, and showed almost no
  thread waiting for the disk. The cause is not known.
- Pinned to two cores at a load of about 250, 10 of the 11 tests of `simulate` passed. In the other, 11 of 23 banks started over a
  second late, so the run was invalid. The tolerance was left as it is.
