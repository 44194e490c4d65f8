# A year of rounds

## Problem

Ten-minute rounds give 52,560 certificates a year, of about 900 bytes each. Every audit bundle held all of them, and so did the snapshot, which follows nearly every round. A follower verified every signature again whenever it
received a snapshot. After an aborted round, a bank read all of its receipts to look for updates of release 0.2.

After a year, a snapshot, a restart, a new bank's start and one audit should cost about what they do after 100 rounds.

## Options

| Option | For | Against |
|---|---|---|
| A Merkle log whose root is in each announcement; the state keeps only recent certificates | The usual answer. Memory is constant, and any two certificates are linked by a short proof | Plans, rollbacks and the check of snapshots read old certificates, so a signed summary of them is needed too, with one per checkpoint. It changes a signed encoding, the signer, evictions and salvage, and old certificates need a replicated store of their own. Not built |
| **Keep the chain in memory, and stop copying it** | No signed statement or log command changes | 50 to 100 MB of memory per year and task. An eviction, a new disk and an export still handle the whole chain |

The second was chosen on finding how little an audit reads. A plan depends on the model's round only through the warm-up of three publications, and on the latest of them through the step gain. Each certificate has a majority's signatures, so it needs no proof of inclusion.

- **A bundle** holds the last 100 certificates, those back to its model's third latest publication, and those around each ordered replacement (`select_excerpt`). The verifier makes the same selection, and fails if one is absent.
- **The snapshot file** names immutable files of 256 certificates. Nothing would read those until a restart, so each snapshot writes one of them again. Raft holds a snapshot as a state, which is encoded only to be sent.
- **A follower** verifies only the certificates that it lacks, in parallel.
- **A bank** stops its search at its first receipt of release 0.4 or later. It still keeps three files per round, which nothing lists on the way to a receipt after a published round.

## Figures

One run each, of a test build on three to five cores of a machine whose other cores were busy. The earlier figures are [from another machine](bugs/certificate-page-exceeds-its-limit.md). The certificates are synthetic aborts, longer in the first 1,000 rounds.

| | 100 rounds | 52,560 rounds | Earlier |
|---|--:|--:|--:|
| `audit fetch` | 0.19 s | 0.12 s | 10 s |
| `audit verify` | 0.07 s | 0.04 s | 14 s |
| A bundle | 436 KB | 88 KB | 48 MB |
| A new bank's `model get` | 0.15 s | 0.12 s | |
| Writing a snapshot of the certificates alone | 2 ms | 11 ms | 460 ms for the first, which writes all |
| Loading it | 0.4 ms | 220 ms | |
| A restart until ready | 0.2 s | 1.1 s | |
| A rejoin with an empty disk | 1.2 s | 4.5 s | 21 s |
| An eviction | 0.8 s | 11 s | 13 s |
| The next export; its verification | 0.4 s; 0.1 s | 2.0 s; 2.8 s | 3 s; 15 s |

**The restart misses the goal.** Loading explains 0.2 s of it. A restart also took 1.0 s after 1,100 rounds, so the rest may be an election; that was not established. A snapshot that is sent to a follower still carries the whole chain.

```sh
PROOFGATE_ROUND_COUNT=52560 cargo test --workspace -- --nocapture growth:: snapshot_writes_one_file
```

## What a gap costs

A model that reviewed the first version found two things that a colluding majority gains, since a certificate before a gap is bound only by its signatures.

- After a rollback, a second certificate for the source round changed the audited plan. The bundles of the next three publications now have no gap back to that source.
- A second certificate can claim that an ignored order to replace the model was carried out. The audits of the next 100 rounds still fail, and so does `audit verify-export`. [The audit's guide](../docs/audit.md#what-it-does-not-show) states this limit, which a Merkle root would remove.

A bundle also stays long while fewer than three of the model's rounds are published, as after a year of aborts.
