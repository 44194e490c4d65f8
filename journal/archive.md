# The archive

## The problem

A cluster keeps two hours of rounds. An export had to be repeated in time by someone's cron job, rewrote its index on each run, stored each model twice (as itself, and in the next round's bundle), and told nobody when it
fell behind. `--output s3://bucket/x` created a directory named `s3:`. A restore needed a new authority and 3,000 new certificates.

## The layout

The options were compared on paper.

| Option | Verdict |
|---|---|
| The export's layout on a bucket | Its commit is a rename, and its index is rewritten and grows with every round. Neither suits a store that keeps every version |
| Numbered segments with the new statements of each pass, signed by the auditor | Writers race for the next number, a fork of the orders needs a rule for truncation, and the signature adds nothing that the statements lack |
| **One object per signed statement, and blobs by hash** | Chosen. Every write is idempotent, so there is no lock, no index and no recovery. What is missing is a function of the statements and the listing |

A statement's key ends in its checksum. With the number alone, a damaged or forged object would hold the key of the real one for good, and the two forks of an evicted leader's orders would collide.

Reading needed no new logic: `Salvage::merge_transcripts` already links statements that come with gaps, forks and forgeries, and a salvage already writes an export from any source. So a restore can also combine an archive
that lags with a surviving disk. The writer uses the export's `read_retained` and `ClusterSource`, and the verification its audit of a stored bundle.

A writer writes data first and certificates last, and a reader lists in the opposite order, so a crash or a concurrent verification sees a lag and not a gap.

An archive that begins late lacks the first rounds. A marker object could say where it begins, but whoever can delete rounds could move it too. `--since` is the verifier's own statement instead.

## Dependencies

`object_store` with `aws` added about 80 packages to the lock file. Its `fs` feature turned on `extra_traits` of `libc`, which rebuilds nearly every dependency, so a directory uses the existing atomic write instead. `url` brought ICU;
`idna_adapter` 1.0 has none. About 20 crates remain to be built. Without credentials the library asks the metadata service of EC2, so the command refuses to start unless a source is named.

## A restore under the same authority

The old guide demanded a new authority because revocations were lost with the log. Since every key is pinned, a certificate alone grants nothing, and the restore repeats the revocations (`RevokeKeys`, `Revoke`), so that nobody enrolls
such a key again by mistake. The confirmation of the roster is the restore's own approval: no round can open without a model, and the model is a later step of that proposal than the banks.

An old node's certificate stays valid until it expires. Clients verify a node's name and not its key, so its holder could pose as the new node of that name if it also controlled the network. The guide says to reuse no revoked id.

## Outages

One run by hand, with rounds of about 3 s: while SeaweedFS was killed for 20 s, the follower's lag rose to 6 rounds and its timestamp stood still; it had caught up 40 s after the restart. It also continued after the whole cluster had been down
for 25 s. No test repeats these two. An outage longer than `retained_rounds` leaves a gap, since the follower buffers nothing.

## Times

Through the command line, with a test build, four coordinators and SeaweedFS on loopback, all on three cores of a busy machine. The cluster had 3,000 banks and 32 rounds: aborted ones, and three models of 20,000,000 parameters, 240 MB
together. Each range is of three runs. No archive of many or of published full-size rounds was timed.

| Command | Directory, s | S3, s |
|---|--:|--:|
| `archive`, the first time | 1.9 to 2.6 | 2.7 to 2.9 |
| `archive`, with nothing new | 0.15 to 0.17 | 0.18 to 0.22 |
| `audit verify-archive` | 0.41 to 0.50 | 0.82 to 0.96 |
| `audit salvage --archive` | 0.62 to 0.72 | 0.82 to 0.93 |

`operator export` of the same cluster took 2.5 s, and `model get` of one such model 0.8 s, so the download is the limit.

## An independent test

A model followed the guides to promotions, the archive and renewals on a cluster of `ce87074b`, killed the archiver and a coordinator, and deleted or altered twelve objects. It saw no wrong model, lost data or leak. It did not try S3, approvals by two sites,
or a restore under the same authority. Its findings are fixed:

| Finding | Cause and fix |
|---|---|
| A run that wrote a deleted certificate or order of an expired round again reported a gap, and advised a later `--since` | The writer kept only the announcements that linked to the chains when it started, and the cluster no longer had the others. It now reads them again, once the cluster has completed the chains |
| `--since` beyond the last round passed without auditing anything | It fails, and a follower raises its alarm |
| `audit fetch --archive --proofs` did not name `retain_proofs` | It does |
| A directory archive followed the umask, so every user could read its models | It is created with mode 700 |
| `ca renew` failed on the empty list of due certificates | An empty file is an empty list, for `publish-certificates` too |
| One of 23 commands of a reader did not install its renewal | The check ran in the background, and the exit cancelled it. A command now waits for it. Awaiting it inside the first call would have delayed a bank's header |
