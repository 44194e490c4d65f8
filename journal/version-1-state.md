# Opening the log of release 0.1

## Problem

Evidence, sites, segments and folds change nearly every command and most of the replicated state. A stored log must still mean what it meant to
`cf1131c`: replaying it under the new rules would drop each command for lack of evidence, and postcard has no field tags, so one added field makes an old entry unreadable.

## Options

| Option | Verdict |
|---|---|
| One state machine, with a flag that turns the new checks off | Not built. Every later change to a rule would silently change the meaning of old entries, and the flag is a way around the evidence |
| Require a snapshot before the upgrade, and convert only that | Not built. A cluster that was stopped mid-round, or crashed, has entries after its snapshot, and its replicas are at different indexes |
| **A frozen copy of the old types and rules, and one conversion of the resulting state** | Chosen |

The copy is `proofgate_core::v1`, about 2,200 lines, with 700 more for the conversion. It repeats logic that the current state machine also has, on purpose: the two must be free
to diverge. A released fixture, a cluster stopped mid-round, pins it.

Signed statements of version 1 keep their bytes, so their receipts and certificates verify unchanged.
