# Evicting a coordinator that may be the leader

## Problem

Every operator action went through the log, so a lying leader could ignore its own revocation. It could also end the cluster: one Raft message with a false write
count made each honest coordinator discard its log, and a snapshot replaced any state.

## What a peer may claim

- **Write counts.** A signature would let third parties check a claim, but only its issuer ever acts on it, so a keyed BLAKE3 hash is enough. Claims are recorded under
  the TLS identity of their sender. Keyed by Raft id alone, a liar could displace a genuine claim and hide a rollback.
- **Entries.** openraft never truncates a committed entry, but checks the order of a request's entries only with `debug_assert!`. The log store is a map by index, so
  entries out of order would overwrite committed ones. They are checked before openraft sees them.
- **Snapshots.** The check cannot be in `install_snapshot`: openraft has by then decided to purge the log, and an error is fatal. It is in the RPC handler, under a lock
  that keeps entries out. It always starts from `consortium.toml`, so an empty disk and the restart after an eviction use the same code. The deterministic simulation runs it on honest snapshots, since a false refusal would strand a follower.
- **Blame.** At first every refused message raised an alarm that named its sender. A liar can exploit that: it raises the term to the limit, or forks the log, and the
  next honest message is the one that is refused. Only faults that no honest sender can have now name one.

## Eviction

| Option | Result |
|---|---|
| Cut the liar off, and let the others elect a leader | Enough for a stall. A liar that has committed different entries on each follower, or made itself the only voter, leaves no log to continue. Not built |
| Sign a committee without the liar as part of the eviction | A second path to a committee change, which must also fit "one successor per version". Dropped: the restarted state proposes the smaller committee through the ordinary path |
| Rebuild the state from the certificates and the operators' chain alone | Loses the receipts of the retained rounds. Not built |
| **Merge the remaining states, check the result like a snapshot, and found a new Raft group on it** | Chosen |

The first design froze only the signers. Between the settlement and the restart, a signer would then resume beside the old log, and could sign the next announcement there.
The restarted state proposes another one, which that signer must refuse for ever. So a frozen coordinator leaves Raft altogether. It does so by `exec`: tasks and connections hold the
replica through many `Arc`s, and a restart of the process is the only teardown that the crash tests already cover.

A founder's Raft id is derived from the signed restart, so that all agree on it without talking. That makes it dangerous to create twice, and the write counter, which is never
deleted, is the guard: a founder that has lost its disk rejoins like any other.

Ingest nodes find the leader by asking who answers heartbeats, and an evicted leader can go on answering. They hold no operators' chain with which to check an order, so they believe two
members. With four or more, the signed committee change would do; with three there is none until the replacement.

## Measurements

Evicting the leader of a local cluster of four with three banks took 0.95, 1.05 and 2.81 s. The next round was open 2.5, 2.2 and 4.3 s after the command started. That was a test
build on 32 cores at a load average of 100 to 250.

Removing the MAC check fails `false_write_count_discards_no_log`. Removing the watch for revocations at first failed nothing: on the loaded machine, every node left the evicted leader
by chance, after one slow heartbeat. The test now also requires each node to have learned of the revocation.

## Members that are down

At first every remaining member had to report, so six coordinators with one liar and one crash could not go on. Now a majority suffices, and each absent member counts as a signer of every statement.
Adopting a statement that only may be complete is safe, since an honest signer has checked it. Two conflicting ones cannot be told apart, and the eviction then waits. Ignoring that rule violates
`one_committee` at seed 219 of the simulation.

A member that froze and then crashed misses the settlement. It unfreezes once its state holds the operator's order of that eviction, and is then no different from one that never froze.

## Crashes that a liar causes

A coordinator must be up to be frozen, and a liar may find an entry that trips an assertion of openraft at every start. Suspending automatically after a panic was rejected: an ordinary bug would then turn
one restart into an outage that only an eviction ends. `coordinator --suspend` replays the log without Raft instead.

## Banks

A bank keeps to the coordinator that answers, and its broadcast of every 16th poll does not cover long polls, whose length the liar chooses through the deadline. Rotating the preferred coordinator would
cost a hedge delay whenever one is down. The bank instead asks a second one for committee changes, in the background.

## Limits that remain

- The remaining members are trusted. If the operator evicts an honest site and the liar hides a signature, one round can get two certificates.
- A liar can grow the state with padded statements, beyond what an eviction can transfer.
