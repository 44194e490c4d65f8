# Restarting from signed statements alone

## Problem

The [first eviction](eviction.md) merged the remaining coordinators' states, and checked the result like a snapshot. Every field that no signature covers was thus the liar's. A review found three snapshots that used this:
one made the state undecodable, one passed the check until its round was archived, and one drained the other sites' nodes for good. Without any liar, a member with an empty disk could never stay suspended, and
banks waited for an index of the old log, or for a batch that no majority had signed.

## Options

| Option | Result |
|---|---|
| One more check per attack | Not built. The merge can fail, so every gap in the check blocks the eviction |
| Drop the retained rounds, and serve receipts from a second store | Not built. Every reader of outcomes would need a second path |
| **Rebuild the state, ended rounds included, from a transcript of signed statements** | Chosen. `restore` skips what does not verify, and cannot fail. A restored ledger has only receipts, and its readers are unchanged |

Refusals are lost from the ledger: each has only two signatures, which the bank holds. A header in a restored ledger is fixed by its leaf. Its key and its signature are not, but they have a fixed size and nothing relies on them.

A published round may lack signatures on some batches. The certificate already names the root of all acceptances, so the signers sign that root as one batch. Its leaves come from the blob of the
participants and not from a ledger, because a snapshot can roll back unsigned batches after a signer has signed the model.

## Repeating it

Attempts were ordered by the operator's clock, and restarts by the number of evictions. Two attempts could thus give two different restarts the same epoch, and a member that held the first never followed the second.
The epoch is now the ballot: above every one in a signer's record, which outlives the data directory. The chain gets one order per epoch, since an order with a new field would be unreadable for the audits of 0.2.

The signer stays frozen until its log has that epoch, so the settlement no longer depends on a file in the data directory. The record also keeps the certificate and the committee change that moved it on. Otherwise the
loss of one disk could leave a record in a round whose predecessor nobody holds with its signatures.

## Read barriers

Starting each epoch's log at a higher index would not do: the liar chooses the old log's indexes, and an ingest node can report any. A coordinator now waits 200 ms for the bank's index, and then uses the leader's commit index.
That needs no change in banks.

## Sealed rounds

Waiting for a sealed round and then freezing leaves a gap in which the next seal is signed. The members therefore first stop sealing, and then lift that limit for the one round that any of them has sealed.
A leader can still make the round unfinishable. The library's refusal to resend cannot know whether a seal existed, so it covers every operator's abort.

## What the simulation found

- An announcement without a majority entered the archive, because a shared check had stopped verifying signatures.
- After a lost disk, two forks of the operators' chain were tied, and the one without the order of a signed committee change won. The new member then had no key in the registry. Chains are now ranked first by the
  signed statements that build on them.
- With a liar, a lost disk and a replacement all at once, the last copy of a published round can be at the replaced member, which the eviction does not ask. Its banks get `expired`, and its model may be missing. This is not
  fixed, and the simulation does not require the receipts in such seeds. The order of the replacement can be lost in the same way, so the eviction registers a member that has no key.

## The refusal that stopped verifying

A notice was accepted from a member of the named round's committee, or of the latest one. A bank can ask after a change, or before the round for `wrong_round`, so the signer may be in neither once a further change has
replaced it. Any committee from the named round on now counts. This cause was found by reading; the original failure had no script.

## What a review found

`restore` is only as good as what a snapshot may hold, and the simulation's mutations had missed three fields. Each case was accepted before its fix.

- The signatures of retained announcements were not checked. Without them, an eviction deleted those rounds' models and audit data. Padded, they could exceed the 1 GiB of a transcript.
- A batch could be empty. Signers signed any number of them, and the eviction kept them all.
- An archived abort needed no signed announcement. The eviction dropped such rounds, and its state then failed the snapshot check, so no new disk could join until a further round had ended.

A coordinator also asked the evicted one for a missed restart, even while suspended and after the eviction. It decoded and verified the answer before it looked at the operator's signature, and held the lock that
each step needs. The signature now comes first. The answer is still read, up to 1 GiB, until its sender is revoked.

One size has no bound: a leader can abort rounds as fast as the others sign, and the transcript has every certificate. A [second review](eviction-review.md) closed both.

## Measurements

The ignored test `eviction_under_load` ran 100 evictions at random moments, each on a new cluster of four sites with 24 banks. The evicted coordinator kept running, or was paused or killed. It was a test build on 32 cores at a
load average of 130 to 400. Times count from the start of the command.

| | Median | Maximum |
|---|---|---|
| The command | 1.39 s | 4.72 s |
| The last answer to a waiting bank | 2.24 s | 5.37 s |
| The opening of the next round | 2.29 s | 5.23 s |

The table has 99 evictions, whose next round was published. After the other one, the next round accepted no update in its 1.5 s and was aborted, so the test failed. The cause is not known; banks may
not have been back from their backoff.

Two earlier runs missed the goal of 10 s for every answer:

- Once in 100, at 10.80 s. To confirm a refusal, a bank asked each coordinator once. If the others were restarting, it then waited 10 s for the paused one. It now asks them again meanwhile.
- Four times in 55, at 20 s to 104 s, with two further next rounds aborted. A coordinator answers `NeedsBody` without a leader, so an evicted one could hold a bank until its next cross-check. The bank now goes to the next
  coordinator from the second such answer on. This cause was found by reading, and no such wait followed the change.
