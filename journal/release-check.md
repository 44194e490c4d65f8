# Checking release 0.5 as a user

A model that had written none of the code ran the testers' 135 cases, upgraded a cluster of 0.4, and followed the guides.
All of this ran on three cores. A case is meant to have two to four, but up to four ran at once, beside a compiler.

## The cases

Each case is a script that starts its own cluster and reproduces one bug. The first run used a release binary and a debug package of `8cf81ef4`. The upgrade cases started from debug binaries of `cf1131c` and `0c510e2`.

| Directory | Cases | Passed at once | Passed when repeated alone | On later code, with debug binaries |
|---|--:|--:|--:|---|
| `arithmetic` | 9 | 8 | Not repeated | 8 on `e187123a`, and the ninth alone on `82880570` |
| `clients` | 25 | 25 | | |
| `closing` | 12 | 11 | 1 | 12 on `82880570` |
| `fixed` | 15 | 14 | 1 | |
| `guards` | 12 | 9 | 3 | 5 of 5 on `82880570` |
| `history` | 2 | 1 | 1 | |
| `known` | 3 | 3 | | |
| `membership` | 16 | 15 | 0: a regression, below | 15 on `82880570`, and the last when repeated |
| `open` | 8 | 8 | | |
| `operator` | 23 | 23 | | |
| `storage` | 10 | 10 | | |

The runs on `82880570` had the fix of that regression, `closing` and `membership` in its first form.

| Failed under load | How |
|---|---|
| `late_upload_disk_error`, `slow_uploads_hold_memory` | The script was too slow for its own set-up |
| `one_way_link_refuses_banks`, `ingest_unreachable`, `varying_input_counts_as_constant` (twice) | Banks that had 2 to 4 s to prove were `late` |
| `refused_commitments_retained` | **Unexplained.** A new cluster did not have all nodes up within 30 s |
| `outage_without_recovery_window` | **Unexplained.** After two coordinators restarted, a bank got no round until the script's timeout. 23 further rounds of that kind passed |
| `ready_without_majority_after_eviction`, on `82880570` | **Unexplained.** A round did not end within 60 s of the restart that restored the majority. In 30 repetitions, five at once, it ended within 4.9 s |

The scripts delete the nodes' logs, so those three left no evidence. Other clusters were choosing ports on the same machine, which could keep a node from starting; that was not shown.

### Adapted copies

| Cases | Change |
|---|---|
| The 12 of `guards`, and `revocation_missed_after_eviction` | Their raw gRPC requests add the header `proofgate-protocol: 4`. Without it they are refused as too old, by design |
| `sharded_ranks_stop_at_different_steps` | The loop under test ends by `should_stop()` instead of `training_seconds`. The control and the assertions are unchanged |

The second break is kept. Restoring the implicit agreement of 0.4 would pass the original script, but it guesses which read of the clock ends a loop, and [three more loops](bugs/sharded-ranks-stop-at-different-steps.md#the-replacement)
failed after six repairs. A program that needs the change gets a warning that names `should_stop`.

## The upgrade from 0.4

The cluster had 4 coordinators, 2 ingest nodes, 2 verifiers, sizes, retained proofs, and 4 PyTorch banks with BatchNorm. All nodes of `fe113f88` were stopped while round 4 was open with receipts, and started on `8cf81ef4`.

- Round 4 was published with all four updates. The old banks and the old command line exited with the one error that says to upgrade.
- The same bank program continued on the new package, with its state directory. Rounds 1 to 7 passed the audit with their proofs and a bank's receipts, as did a bundle and an export that 0.4 had written.
- Version 4 of the rules, a promotion of and a rollback to an old round, an archive, a new task and the threshold of 2 all worked.

The Python tests of 0.4 ran against the new package, without those of ranks, training and the trial: 267 passed and 53 failed. The failures are changes that the changelog lists, one reworded message, and stand-ins for `Bank` that lack the argument `task`.

## The guides

The README's demo, both guides, and the pages on tasks, promotion, queries and trees were followed with four admins, an approval threshold of 2 and a floor of 3, up to a restore from the archive.
Nodes ran on loopback without systemd, and nothing was installed with `cargo install` or from a Git URL.

| Check | Result |
|---|---|
| 60 noisy queries over 30,000 generated records | The 95% intervals held the true value in 690 of 720 cases, and at least 55 of 60 for each statistic |
| An exact query | Counts, mean and deviation equalled those of pandas |
| The page's 10 trees on 80,000 generated records | ROC-AUC 0.821 with noise and 0.824 without, against 0.830 for XGBoost on the pooled records. Python and the command line gave equal scores |
| 26 wrong settings and specifications | Each refusal named its cause |

## Findings

| Finding | Fix |
|---|---|
| **curl lost the status of 146 of 200 refusals**, against 1 of 200 with 0.4. The response and a reset preceded its DATA frame; 0.4 had paused after every refusal | A bank's refusal follows its request's first frame: 0 of 200. Answering at once and only delaying the reset failed, since curl then hung in 28 of 200 calls |
| `answer` counted every category as `other` if a space followed each comma, among 73 variants of a CSV file | Cells are trimmed. A missing column shows the header that was found, and `TRUE` is a label |
| With the old `consortium.toml` after a restore, a bank timed out with "stale answer" | A request names its cluster, and a node of another refuses it at once. A client cannot tell by itself, since a new cluster has signed nothing yet |
| `doctor` checked only the default task | It checks the link and the disk for each of the bank's tasks |
| `ca sign` accepted a root that is no authority | It needs `CA:TRUE` and `keyCertSign`. A root of X.509 version 1 has no extensions, and is still accepted |
| `operator propose` failed at once while the coordinators restarted, as the check of requests found | It retries until its timeout |
| The first command of tasks.md failed under a floor of 3 | The example has three banks |
| `answer --trees` found an unwritable path only after the training | It checks the path first |
| `answer` waited for ever on an evaluation without `--model` | Its warning names the option |
| `QueryTask.sum_vectors` cannot be used under an approval threshold above 1 | None; queries.md now says so |
