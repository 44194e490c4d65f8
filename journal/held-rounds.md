# Rounds that wait for a follower

## The problem

Retention counts rounds. At the default of 12, a task with `early_close` and rounds of 0.13 s keeps a round for 1.6 s, and a follower looks for new tasks every 5 s: it lost 48 of 60 rounds without any fault.
With rounds of ten minutes, an outage of the follower or its store for two hours lost rounds in the same way.

## Options

They were compared on paper, and only the last was built.

| Option | Verdict |
|---|---|
| Wake the follower on a new task, and copy the newest rounds first | It narrows the race. One slow write still loses rounds, and so does every outage |
| Keep each round for a minimum time | Round time is no wall-clock time, so the rule cannot be replicated. Locally it costs every cluster disk space, with or without an archive, and any fixed time is too short for some outage |
| A buffer on the follower's disk | It covers an outage of the store, but not one of the follower |
| The follower's progress as a command in the log | An auditor's key would write to the log, the replicated state would grow with an outage, and no coordinator could give up for lack of space |
| **Each coordinator holds what a follower has yet to copy** | Chosen. Nothing is replicated, so logs, snapshots and evictions do not change |

## How it works

A follower reports to every coordinator after each update, and once a minute: the round up to which it has archived, and the ranges of earlier rounds that it lacks, unless `--since` has accepted them. The first version listed only rounds whose copy had failed.
A model tester then had it release every held round: the coordinators that answered were suspended, or had a new disk, and listed none, so no copy was tried. Asking for a round that nobody holds costs nothing.

The report of the default task says whether the follower takes all tasks, which covers a task before the follower has found it.

A coordinator selects the held rounds whenever one ends, which is at least a round before it expires. It keeps the announcement and the hashes in a small file, and exempts the blobs and its own proofs from deletion. Ingest nodes hold nothing, since every coordinator
has every retained proof. The files are read before anything is deleted at a start.

## Copies between coordinators

At first a coordinator held only what it had retained itself. New disks at all sites, one after another, thus lost every held round and the follower with them, although each step waited for the vote.

A coordinator now asks its peers for their followers and their held rounds: at its start, at a follower's first report, and when rounds have passed it by, as in a snapshot. It keeps an announcement only if its own certificate
names it, and derives the hashes itself. A loop copies the blobs and the proofs that it lacks, newest first. A new disk or a newcomer completes one pass before it asks for its vote (`held_rounds_survive_new_disks_and_a_replacement`).

| Option | Verdict |
|---|---|
| Copy only the rounds | Once no disk knows the follower, the next rounds expire |
| Believe a follower that two peers name | After two lost disks of four and one member down, one peer is left |
| **Believe any peer, in the direction of holding more** | Chosen. The earliest progress counts, no follower is displaced, and the follower's own report overrides all. A lying peer can fill the half of the disk that an auditor's key can |

It costs one call per peer and task at each start, and one read of the held data after it. The vote of a new disk waits for the whole backlog. As with retained rounds, it does not wait for data that no peer delivers.

## Limits

Held rounds may take as much space as stays free, so half of what was free. That needs no setting, and yields as the disk fills with anything else. A threshold in percent of the disk would hold nothing on a large, mostly full shared disk.

The file of a round was at first not synced, so a power loss of all coordinators released the rounds of the last half minute. A second loop now syncs it right after its write. In the loop that selects the rounds, a slow sync would have let fast rounds expire unselected.
That costs two syncs per round while a follower is known (`held_rounds_survive_a_power_loss_of_all_coordinators`).

A follower's progress was at first kept under its key and the text of `--to`, so two machines with one path overwrote each other's. A directory now has a file of random bytes, which counts together with its inode, and a bucket counts with its endpoint
(`follower_releases_no_round_of_another_archive_with_the_same_path`). An object in the bucket could not be read while the store is down, and the name of the host changes with every pod.

A salvage reads these files too. The first version did not, and a model tester got 8 to 10 of 300 audit bundles from intact disks.
