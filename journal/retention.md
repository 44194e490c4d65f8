# Retention and checkpoints

## Problem

Release 0.2 kept the last `retained_rounds` *ended* rounds, and derived the blobs to keep from them. Two published rounds followed by twelve without participants left no audit
record, not even of the current model. With the defaults that takes two hours. A rollback also needs models that are weeks old.

Three constraints shaped the fix. The state must stay bounded. A log of 0.2 must lead to the same decisions. And the state after an eviction must follow from signed statements.

## Options

None of these was timed; they were compared on paper against the constraints.

| Option | Result |
|---|---|
| Count only published rounds in the archive of ledgers | Unbounded while rounds abort |
| Keep the last N published and the last N ended ledgers | Bounded, but admission looks for replayed commitments in the archive, so a log of 0.2 could lead to other refusals |
| Derive the blobs from the certificates alone | An audit also needs the announcement, whose subset keys are random. After a raise of `retained_rounds`, it names blobs that are gone |
| Put announcements into the coordinators' history | That keeps 5,040 rounds of any kind, so aborted rounds would still expire them |
| **Keep the signed announcement of a published round when its ledger leaves the archive** | Chosen. No command reads it, and a certificate authenticates it |

## Snapshots

A lying leader could omit announcements from a snapshot, and the follower would delete their blobs. Refusing such a snapshot would also refuse honest ones: after the upgrade, each
coordinator replays from its own last snapshot of 0.2, so one may hold announcements that another had already dropped. The follower therefore merges its own into the snapshot's. They are
on its disk again with its next snapshot; a restart before that loses them on this coordinator.

The first version also verified the signatures of each retained announcement. The test of altered snapshots found that an archived round with damaged signatures passes the check, later
moves to the retained announcements, and then makes every snapshot of that replica invalid. The digest in the certificate is the only check now.

## Checkpoints

Certificates have no time. "Every 144th round" is daily only at ten minutes per round, and deriving the interval from the current `duration` would delete most checkpoints when an
operator changes it. "A day after the previous checkpoint" depends on where a replica began to apply the rule. The chosen rule looks at one announcement and the certificates: a round is a
checkpoint if `round * duration / interval`, rounded down, is greater than for the previous published round.

The policy is an order of its own, because a field in the round settings would change the canonical encoding of signed orders. 35 models of the largest size would take 157 GiB,
so the default policy stops at 32 GiB.
