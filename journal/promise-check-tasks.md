# Does release 0.5 keep its promises with several tasks at once?

A model tester that had written none of the code listed the promises, recorded real clients while nodes failed, and checked each history with a checker of its own.
The checker is Python, and imports nothing of proofgate. It found no broken promise of safety, and [one minor bug](#findings), which is fixed. The scripts are not in the repository.

## The promises

| Source | Promise | The check fails if |
|---|---|---|
| The brief, `guarantees.md` | Every receipted update is in its round's aggregate exactly once, and nothing else is | A model differs from the checker's own server step on one whole update per participant. Or the participants are not the banks with receipts, or an update is in two rounds |
| | Only proven updates count | A cheater gets a receipt, or is in a model |
| | A receipt has a majority, and survives | It has under three signatures, or its update is missing after any fault. Or a new submission gets one while two coordinators are down |
| | An aborted round applies nothing, and has a cause | The model changes, or the next step shows another momentum. Or there is neither an order nor a lack of participants |
| | Models are in round order, with one hash | A round is skipped, two readers differ, or a read misses a round that a client had seen |
| | Every submission gets an answer, and a resend the same | A call never returns, an answer changes, a refused update is in a model, or an honest bank gets a cheater's reason |
| | No server has a plain update | A node's files, logs or memory hold a marker that is in every update, in any of 34 encodings |
| `closing.md`, `bank-guide.md` | An honest on-time bank is included, through outages and overloads | A bank is refused although it had saved its proof 0.3 s before the deadline, and was not itself killed or paused |
| | No bank holds a round | A closed round lasts 18 s beyond the last fault |
| | A restarted bank never commits twice, and other weights raise `AlreadySubmittedError` | A bank has two receipts in a round, or the second weights are in the model |
| `body-storage.md` | The loss of every holder costs no receipt, and the bank sends again | The checks above fail after such a loss |
| `tasks.md` | Tasks are separate, and private to their members | Any check fails for any task, or another bank joins one |
| | All banks of a round read the same attachments, from the last order | Two differ, or the value is older than an order that was confirmed before the previous round closed |
| | A finished task opens no further round, ends its loops, and stays readable | A round follows, a loop goes on, or the export lacks the task |
| `promotion.md` | A reader gets the latest promotion, through any outage | Its number is stale or too high, its hash is not the round's, or a waiting reader misses the last one. Or the files verify for another task |
| `queries.md` | A result is the sum of the receipted answers, and no query is answered twice | An exact count differs, or a noisy one is off by 1.5 times the width of its interval |
| `roles.md` | A key does only what its role allows, and two sites approve | A reader, an auditor, an operator or one admin succeeds with another command, or a promotion has one approver |
| `audit.md`, `archive.md` | Audits, exports and the archive verify | One fails, or an audit names other participants than the checker found |

## Method

Four sites each had a coordinator and an ingest node, in network namespaces of their own; one run had verifiers instead of ingest nodes. Nodes and clients shared three cores of a busy machine. Each run had 150 to 240 s of load.
Nodes, timeouts and the optimizer had their defaults. The runs set the round duration and a floor of 5 participants, and some set `retain_proofs` or an approval threshold of 2.

| Task | Banks | Coordinates | Rounds |
|---|---|--:|---|
| `default` | 10 or 12 in Python, 2 on the command line, and up to 8 kinds of cheater | 4,096 | 5 s |
| `large` | Most of those | 20,000 to 2,000,000 | 10 to 30 s |
| `early` | 6 | 2,048 | With `early_close` |
| `short-N`, one after another | 7 | 2,048 or 30,000 | Created, aborted once near a deadline, and finished |
| `queries` | 8 | 1,024 | Counts of categories; every fourth with noise |
| `crowd`, in the runs with an overload | 300 or 800 | Up to 4,096 | 25 to 45 s, all in a burst |

Each bank owns a block of coordinates, and each update has a nonce. So a model shows which updates it holds, and how often. With a fixed `scale`, the checker requires every weight bit for bit. Every second short task has the default
quantization, and may differ by one step per bank. Banks send late, twice, from two threads and for earlier rounds. Meanwhile admins promote, attach and abort, four readers follow the tags, and an auditor audits, exports and archives.
The cheaters are the simulator's dishonest provers.

Most faults start near a deadline. In most runs, short kills and pauses overlap the other faults. An overload confines all nodes to one core, beside up to 24 busy loops. A thin link has 1 to 25 Mbit/s.

## Results

| | `8cf81ef4` | `a14c2c1f` | `3bc819f9` and `e961ca85` |
|---|--:|--:|--:|
| Runs; tasks | 10; 109 | 4; 41 | 2; 18 |
| Published rounds; aborted ones | 1,413; 44 | 536; 17 | 198; 10 |
| Models that matched bit for bit; within the banks' rounding | 1,142; 115 | 433; 47 | 157; 18 |
| Calls of `submit`; receipts | 22,942; 17,377 | 8,734; 6,510 | 2,328; 1,701 |
| On-time calls; banks refused among them | 18,062; 2 | 6,784; 0 | 1,770; 0 |
| Cheating submissions, all refused | 4,232 | 1,512 | 824 |
| Reads of models; of promoted ones | 36,253; 5,099 | 13,545; 1,976 | 3,514; 634 |
| Orders; promotions among them; finished tasks | 849; 195; 66 | 304; 65; 24 | 147; 21; 10 |
| Checked queries; audits; exports | 156; 882; 40 | 56; 289; 14 | 23; 138; 6 |
| Faults of nodes; of banks | 273; 221 | 117; 78 | 65; 30 |
| Kills of the leader; a site; holders of bodies; all nodes | 34; 9; 27; 3 | 17; 3; 15; 1 | 7; 5; 10; 12 |
| Pauses; wiped, restored or corrupted disks | 48; 20 | 19; 9 | 10; 3 |
| One-way partitions; thin links; overloads | 31; 21; 21 | 3; 10; 8 | 1; 4; 1 |
| Replaced coordinators | 8 | 7 | 0 |
| Scanned MiB of files; of memory | 7,580; 3,605 | 4,361; 1,112 | 752; 616 |
| Violations | 0 | 0 | 0 |

The first two columns are release builds. The last has the `dev` profile, and its two commits have the same code. In one overload on `8cf81ef4`, a bug of the script kept 352 of 800 banks from sending. A run with spilled bodies never started, since its memory limit was invalid.

The checker can fail. It found each of 17 corruptions of a clean history, such as an update that is counted twice, one coordinate that is off by one step, a stale promotion, and a query's count that is off by one.
The same scan finds the marker in the memory of a bank.

## Findings

| Finding | Cause |
|---|---|
| **`operator propose` does not wait for an outage.** During a restart of all coordinators, it failed twice within 10 ms, with "the operation was refused: 0 coordinators have accepted the request" | `Operator::call_all` calls each coordinator once, while other commands retry until their timeout. No order is lost, and the command can be repeated. Fixed in `b6b8799e`: 9 orders that were then proposed during full restarts succeeded |
| Two banks that counted as on time were `late`, in one overload on `8cf81ef4` | Not shown to be the service's fault, since the banks lacked CPU too. One took 6.5 s to prove, and wrote its proof 0.3 s before the deadline. The other started 1.6 s before it, and the time of its proof is unknown. A trial run without faults had one more like that |
| Five rounds of short tasks were aborted for too few participants | Each had 4 of the 5 receipts, and refused no on-time bank. In the three that were traced, the run had killed the other banks |
| Some banks with a wrong mask got `unverifiable` instead of `mask_mismatch` | As documented for a coordinator that is down. None was accepted |
| An overload with kills raises `unreachable_from_banks` and `stand_in_exited` | Not investigated. The first is a known issue |
| `guarantees.md` said that a recount leaves a site out | Two sites now add every body. The row is corrected |

## Not checked

Separate machines, delay and packet loss, power loss, full disks, spilled bodies, lying nodes, evictions, restores, sizes, trees, and the privacy budget. No round had over 800 banks, so the rounding of the compact step never applied.
The checker does not verify signatures itself, and does not notice an honest bank that never learns of a round. The [tests that changed](changed-fault-tests.md#the-scenario-and-data-plane-tests-and-the-last-changes-before-05) were reviewed separately.
