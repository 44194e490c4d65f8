# Salvage: reading old and damaged directories offline

**Problem.** Three bugs had one shape: the data still lay on a disk, and nothing would read it. A log from before an eviction was [set aside for every purpose](bugs/old-volume-was-not-read.md); a replaced
coordinator could hold [the only copy of earlier models](bugs/last-rounds-at-replaced-member.md); a [restart](bugs/restart-after-lost-disks.md) could drop a round of an absent member. An export needed a running coordinator, and a coordinator reads only a log with which it may vote.

| Option | Result |
|---|---|
| Give the old state to the eviction (`c80fad38`) | Undone. It revived expired checkpoints, and hid a gap in the certificates |
| Give it to a suspended member's reads (`53ad587`) | Undone. It revived old access rights |
| **An offline reader whose output is an export** | Chosen. No node ever runs on the result, so stale state has nothing to revive. The restore takes only a model, settings and revocations |

**Design.** The export had its downloads mixed into its staging. They are now a `Source` with two methods, for blobs and proofs, so both commands share every line that writes, signs and commits. The merge is pure (`recovery::Salvage`).

- `ClusterState::restore` could not be used alone. It trusts a certificate of which all copies are equal, drops a whole chain of orders for one bad signature, and lets three old volumes outvote one that has seen an eviction. The merge verifies each certificate, takes the valid prefix of each chain and extends it from the others, and considers only the latest epoch.
- Extracting statements from the log's commands is not enough: an announcement exists only in the state, and gets its signatures from later entries. So each log is replayed, past its commit index, since signatures decide. Certificates and orders are also taken from the commands, for a replay that stalls at a damaged entry.
- Checksums are ignored. A record is mostly ticks and headers, so a flipped bit rarely hits a signed statement, whereas a coordinator stops at the first bad record.
- An export needs an unbroken chain of certificates. Changing that would weaken every audit, so a model after a gap goes to `unlinked/`, outside the export.

**Wrong guess.** Damage was only a warning, on the assumption that a later statement reveals every lost one. Nothing follows the end of a log. A [review](review-of-the-durability-fixes.md) found that, and that a damaged export was overwritten.

**Not built.** A restart of the same cluster from salvaged data, which is what both undone attempts were. The certificate of an abort or a change of the committee that follows a stall of the replay is not recovered from that log.

**Tests.** `operations::salvage` on real directories, `formats::the_directories_of_earlier_releases_are_salvaged`, and `scenarios::salvage` for forks.
