# A second review of the eviction

## Problem

The [restart](eviction-restart.md) takes nothing from the evicted coordinator, and its simulation found no further way in. But the simulation ends where the processes begin. This review read the code around it with two
questions: what must a coordinator finish before it can be frozen, and who still talks to the evicted one afterwards? Most findings came from the second. The evicted seat stays counted, so the evicted coordinator stays in
every list of members. The earlier tests left it running unmodified, and an unmodified coordinator without a leader answers almost nothing.

## What it found

| The site could | Cause | Fix |
|---|---|---|
| Refuse every order after its eviction, the one that fills its seat included | Each command starts at the same coordinator, and believed its head of the chain and its refusal | The head comes from a majority, a refusal needs two coordinators, and two are asked for committee changes |
| Go on leading ingest nodes and verifiers under a second coordinator's certificate | Nodes searched for the leader among all coordinators of the last view, and nothing revokes one that is in no committee | Only members of verified committees are asked |
| Give its view to every node that starts, and through them to the next leader | The first heartbeat raced with the first poll for revocations, and the evicted coordinator needs no election | A majority is polled first |
| Fail audits after its eviction | A slow holder's mask sum was requested from the next member | A node's clients call no revoked coordinator |
| Prevent `--suspend` with the entry that made it necessary | It replayed every stored entry | The log stores the applied index, and the replay ends there |
| Hold the lock on the state for 28 s per command | The cost of a decision was its repetitions times the false findings on it | Each submission is decided once |
| Have a confirmed order dropped, with 6 coordinators and one down | Two members held it, two held a failed one, and the tie went by position | The eviction waits for the absent member, as it does for two certificates |
| Delete checkpoints and audit data | The announcements that a snapshot omits were merged in memory only | The merged state is stored |
| Grow the certificates until no transcript fits | Nothing limited the rate of rounds | A token bucket at each coordinator |
| Have 1 GiB read at each poll for a restart | The order came with the state | The order is fetched and verified first |
| Fill every coordinator's memory from an ingest node | Lost and stored in turn always changes the state, and the log is in memory until the round ends | A budget of bytes per node and round |

## Seed 2956

The default 2,000 seeds of the signers passed, and 6,000 did not: a round had two certificates. One signer had missed a committee change, and signed the successor's announcement and model under the old committee. The eviction did not count its report.

The seed itself depended on the simulation, whose subset keys were the same under every committee. Real keys are fresh, so an honest offer ties an announcement to one committee. But the signer skipped the offers once a majority had signed the
announcement, and with 6 coordinators, four members of the successor can be a majority of the old committee too. A real signer could thus take part under the old committee, forget that round when it learned of the change, and sign in it again.
With 4, such a majority includes every member that stays.

The signer now checks the offers of every announcement that names an operators' chain, which replaces the rule on the announcement's signatures. The simulation's keys differ by committee, and 10,000 seeds pass.

## Options

**`--suspend`.** Catching panics would not have covered an entry that never finishes, and a timeout could stop before a confirmed order. Bounding the cost of each command is one check per attack: a snapshot can pad lists that
commands search. The applied index needs neither. Whatever it covers has been applied once, and it is synced before a coordinator confirms an order or signs in a later round. The replay can still take as long as those entries took.

**Tied orders.** Preferring the later order would trust the operators' clocks. Restarting paused would still drop a revocation. Waiting gives the site nothing new, since it can already split the members between two certificates. Both need
a second fault, and neither can be resolved from four reports.

**Calls to the evicted coordinator.** Filtering each list of members would have missed the next one. The blocklist is in the transport's client. Raft is exempt, because a revoked voter learns of its revocation from the log.

**The budget.** Counting the changes of a report would have left 256 KiB per change. A budget of one whole batch per bank could not be spent by another node's padding, but allows 750 MB with 3,000 banks. It is 32 KiB per bank, so the alarm
is no proof against the node that it names.

## What was harmless

- **Mask claims before any verdict.** A claim carries a MAC under the bank's seed, which is checked first. An altered claim never matches, so a key holder is no oracle for masks. A check counts only for the claims on which two sites' verdicts agree.
- **Reads of the latest round.** A false "I have not signed" makes a read stale, which a leader can do anyway. A false "I have" or silence counts like a member that is down.
- **Resignation.** It needs the vote that the receiver follows, from that vote's owner. It is in memory only, and ends after a fixed time.
- **`CommitCertificate` every 50 ms.** On a follower the call fails in its own process, without a message or a write. It lasts from the majority's signatures to the log entry, and is how a new leader logs the certificate at once.

## Not fixed

A bank's process starts at the coordinator that its id selects. An evicted one that answers with old, valid statements holds it until its cross-check, for up to 2 minutes, and again after each start until the bank knows the next committee.
A second call at every start would add a connection per bank.

Seed 9424 of the eviction's simulation fails, and the seeds before it pass. It has an adversary, a replacement and a lost disk together, with 4 coordinators. A certificate is then only at the replaced member, and the eviction cannot complete.
Asking that member would not suffice: it exits once it learns of its replacement, and it may have the only copy of the model too. A [third review](eviction-recheck.md) gave the operator a way out.

## Measurements

Each finding has a test that failed without its fix. One command of 8 MiB with 40,000 false findings took 28 s to apply, and now 0.3 s.

The ignored test `eviction_under_load` ran on a virtual machine with 8 cores, in a test build, with five clusters at once. Each run has 100 evictions, and every next round was published. The cells have the median and the maximum.

| Run | The command | The last answer to a waiting bank | The opening of the next round |
|---|---|---|---|
| Before these fixes | 1.41 s, 3.64 s | 2.09 s, 3.79 s | 2.21 s, 3.78 s |
| After, first | 1.55 s, 2.79 s | 2.25 s, 3.36 s | 2.32 s, 3.34 s |
| After, second | 1.30 s, 2.12 s | 2.16 s, 3.00 s | 2.14 s, 2.96 s |
| After, third | 1.03 s, 1.83 s | 1.79 s, 3.38 s | 1.89 s, 2.64 s |

An earlier run on an overloaded machine had one next round without an update. With five clusters on 2 cores, 9 of 58 next rounds were aborted for too few participants. Their banks had joined, and were refused as `late`. The same load without any eviction
aborted 12 of 32 rounds, so a round of 1.5 s is simply too short for starved processes.

A cluster of `cf1131c`, with three ingest nodes and three verifiers, was stopped with three receipts in an open round, and upgraded directly by the steps of the changelog. It published that round, grew to four, and survived an eviction.
Its old receipts, audit bundle and export verified.
