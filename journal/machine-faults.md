# Faults on separate machines

## Problem

Killing a process keeps its page cache, and a proxy on loopback is not a network. Only separate machines can show that a sync is in
the right place, or what a half-open connection costs.

## Fifty rounds of the standard burst

At 5a4e891: three 2-core coordinators, one machine with four verifiers, and one with the 3,000 banks. A fault was drawn about every
20 s and lasted 2 to 8 s. Power loss drops every write that was not synced.

| Rounds | Faults |
|---|---|
| 1 to 13 | Power loss of one coordinator (the leader too), of all three at once, and of all verifiers; pauses; one-way partitions |
| 14 to 21 | 80 ms and 1% loss between all sites, the banks' too, with a 25 s power loss of each coordinator in turn |
| 21 to 24 | One coordinator's machine destroyed, and replaced by an empty one that had only the identity; power loss of all verifiers |
| 25 to 50 | As in the first rounds, with a paused leader and full partitions besides |

All 50 rounds were published with 2,940 of 2,940 honest banks and no cheater, and the checker found no violation. It ran with
`--unlisted-outages`, which would excuse an excluded bank, so we compared the counts ourselves. Round 23 may have had no fault after
the replaced coordinator had rejoined.

| | Median of the rounds | Worst round |
|---|---|---|
| Turnaround | 1.7 s | 8.8 s |
| Slowest receipt | 2.7 s | 8.3 s |

The worst round had a power loss of all three coordinators. An earlier run of eight rounds, on the baseline with five fixes, also kept
every bank. These runs found no bug.

## Fifty more, at twice the arrival rate

After the last fixes (1bbee09), with the round cut to 20 s and the burst to 15 s, on 8-core machines. Every 13 s one coordinator was
paused, killed or wiped for 4 s, so every round had a fault; a majority stayed up, and the checker excused nothing. All 50 rounds had
2,940 of 2,940 honest banks and no cheater, with no violation. Turnaround had a median of 1.6 s and a maximum of 4.7 s, and the slowest
receipt took 2.8 s. This run had no power loss and no partition.
