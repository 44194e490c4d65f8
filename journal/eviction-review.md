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

## Measurements

MEASUREMENTS
