# Changing voters and committees without losing fault tolerance

## Problem

Two ways to lose a cluster were reported against release 0.1.

1. Two of three coordinators start for one second on empty data directories. The one write counter was overwritten with a fresh Raft id before
   any peer was asked, so the intact logs were set aside for good when they came back.
2. After `replace-coordinator`, another coordinator loses its disk within 0.2 s of the round's end (5 of 6 tries never recovered). The leaver was revoked
   when the committee changed, while it was still one of three Raft voters. One more loss left one voter of three, and a new disk needs a majority to be admitted.

Reading the code found a third. When the disk of a member was promoted during a replacement, the leaver was removed in the same change, before the newcomer voted. That left two voters.

## Empty disks

| Option | Result |
|---|---|
| Keep the old counter until a majority has admitted the new disk, then overwrite it | Needs a commit point that is durable on both sides, and still loses the intact log when it returns after the admission. Not built |
| Refuse to start on an empty directory without a flag | Turns every real disk loss into a page for a person, and breaks the documented recovery. Not built |
| **One counter per Raft id, never deleted or lowered** | No commit point at all. Chosen |

A log that is level with its counter has lost no acknowledged write, so it is a correct Raft node, however long it was away. If it was removed as a voter
meanwhile, it joins again under its old id. The worry was two such logs forming a majority of their old configuration. They cannot: the change that removed the first
was stored by the second. At start-up every `raft*` directory is a candidate; one that votes by its own log wins, and then the longest.

## Committee changes

The order is now: learner, readiness in the log, signed successor, change of voters, revocation. The step that was not obvious is the readiness. Without it, 3 to 4 with a
newcomer that is not running leaves three signers where three are needed. The cost is that a change can wait for ever, so revoking the newcomer cancels it.

The leaver must also keep serving blobs. The last model of the old committee is durable on a majority of *that* committee, which may be the leaver and one other.

`committee_changes` kills one coordinator (the leader, the newcomer or the leaver) at each of six steps, runs a checked round without it, and then wipes its disk.
With the leaver revoked at the committee change, as before, the case `before_the_vote` stalls.

## Wrong guesses

- The first version of that test waited for a joint configuration during an addition, and timed out. openraft adds one voter in a single entry.
- Every other case failed too, for 120 s each, which looked like a stall. The test's banks never joined a round, so they did not know the new committee and rejected its receipts.
- A leaver was expected to apply its own revocation. Raft stops replicating to it first, so it asks the members whether they deny it.
- For a failed `fsync`, dropping the cached pages before reading was considered. `fadvise` is advisory, so the log is copied at start-up instead. The test uses a second
  hard link as the disk's blocks; no real write error was injected.
