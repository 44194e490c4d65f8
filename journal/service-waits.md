# Time that the service keeps a bank waiting

Model testers found several ways in which a bank was charged for the service's time. This entry has the three decisions that had alternatives. The runs are from four cores of a shared machine, with the dev profile.

## The delivery

100 banks needed 18 s or more for the model, in a round of 24 s, and 65 to 79 were `late`.

| Option | Result |
|---|---|
| Count downloads as an overload | Not built. An overload leaves one `recovery_window`, 2 s, and these banks have yet to train |
| Stop round time during a saturation | Not built. Every first round would end later by its whole delivery, even if all banks are on time |
| Detect saturation from a node's rate | Not built. Slow banks and a slow link give the same backpressure, and socket buffers distort the first samples |
| **Keep half of the duration during a saturation, and at the deadline give each bank without a header its wait back** | All 100 banks, with an extension of 17.6 s |

The first part is visible to a bank that plans by the remaining time. The second is for one that trains for a fixed time, and costs nothing if every delayed bank is on time.
Saturation is a count of banks, a quarter of the roster, which a few slow ones cannot reach. It therefore misses a saturation while under a quarter of the roster is online. Both parts stay within the limit on extensions.

In a run that shared the four cores with three other clusters, the extension reached that limit, and 12 banks started too late.

## Open files

The tester's round of 3,000 banks fails on four cores even with ample files, so these runs have a fifth of it: 600 banks, and 153 instead of 768 connections per coordinator.

| Version | Banks in the aggregate |
|---|--:|
| Release 0.5 | 467 |
| Long polls are evicted first, and any other eviction is an overload | 514, 579 |
| **Also, an evicted poll gets a status, and its bank pauses and calls one coordinator** | 600 |

The last version also had all 1,500 banks at half of the full size, without an extension.

The second version had no extension, since only polls were evicted. But a bank takes a broken connection for a failed coordinator, and calls the next at once while it repeats the first. Each eviction so caused two, and the handshakes took the cores.

Counting the eviction of a poll as an overload was rejected: on a cluster that always lacks files, every round would last twice as long, and one silent bank would hold it for 10 minutes.

## Memory without a disk

Dropping interrupted uploads down to the headroom, as the tester suggested, lets the same uploads fill the memory again. Reserving whole bodies in order of arrival can deadlock: each node fills with bodies from banks, and none has memory for another's copy.
So copies go first, and banks' transfers get half of the memory. A node learns of the failure only from a spill, when too many have started. It then drops the shortest transfer from a bank, which also frees that body's copy at the partner.

Partial bodies count as a backlog, whose pause is limited, and never as an outage, which a slow bank could then prolong without a limit.
