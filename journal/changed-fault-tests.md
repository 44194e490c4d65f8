# Are the changed fault tests as strict as before?

A model reviewer that had written none of these changes read each existing fault test that lost or changed lines since `b1988ac`. No file in `workloads/` changed.

| File | Change | Verdict |
|---|---|---|
| `faults/support/cluster.rs` | Every test sets `silence_timeout` to 1 s | Required: the default wait became the whole body window, and 1 s is what the tests ran with, so all their limits hold unchanged. **But no fault test ran the new default.** Added `silent_bank_is_awaited_for_the_body_window_by_default` |
| | Arms `ignore_denials` | As strict. It keeps an evicted coordinator running, as before; `departures.rs` disarms it to test the exit |
| `faults/support/bank_link.rs`, `round.rs` | New faults and helpers, off by default | As strict |
| `faults/closing.rs` | A round over its limit is repeated only after a measured delay of the machine | Stricter: any 1 of 3 rounds passed before. The limits are the same |
| `faults/corruption.rs`, `lost_bodies.rs`, `folds.rs` | With folds blocked, they wait for acceptances instead of receipts | Required: a receipt now follows its fold. Each test whose round is published then requires every receipt |
| `faults/eviction.rs` | The coordinator that takes over Raft is registered first | Required: a certificate alone can no longer do it, which `unknown_keys.rs` tests. The assertions are the same |
| `faults/verifiers.rs` | The restarting verifier must get each submission 3 times, instead of restarting 30 times in all | Required: a verifier no longer gets a proof after two crashes on it alone. It still reaches the count at which its crashes used to count against the proof. One verifier is registered first, as above |
| `faults/byzantine_signers.rs`, `lost_disks.rs`, `evicted_servers.rs` | Added assertions, a test and a field | Stricter, or the same |
| `simulation/coordinators.rs` | Passes the crash quorum | As strict: two sites of verifiers, as before. The service's quorum of coordinators is tested in `scenarios/lease_queue.rs` only |
| `simulation/signers/eviction/membership.rs` | The test of epochs passes `--non-member` | Required: the eviction now refuses that case otherwise. Same assertions |
| `simulation/signers/eviction/mod.rs` | A seed with the known loss panicked, and the sweep caught that | **Loosened, and restored.** Such a seed skipped all later checks: surviving orders, every other answer, and a published round. It now counts the expected failure and goes on. The test of seed 9424 became one that builds the case step by step |

Changes after that, up to `20f236d`:

| File | Change | Verdict |
|---|---|---|
| `faults/cut_links.rs`, `failing_disks.rs` | New tests; one also runs with 3 coordinators | As strict |
| `faults/cut_links.rs`, `fail_disk_beside_cut_link` | Its set-up also goes on if the leader has changed | The assertions are the same, and the test is new since 0.3. A run in which the leader resigns early no longer tests the resignation |
| `faults/support/bank_link.rs` | Two more faults, off by default | As strict |
| `faults/bank_networks.rs`, `small_body_passes_two_unreachable_coordinators_...` | The clock starts once the header is answered | Justified: the header raced a real deadline, which is not what it tests. The bank gains the header's latency, about 0.5 s. By reading, long polls would still miss the limit by seconds |
| `faults/bank_networks.rs`, `refused_upload_makes_training_stop_earlier` | A slow link replaces the paced upload. The lead time must cover 23 s of an upload that needs 46 s | **Loosened**, until the seventh check. It had to cover the whole measured duration, and an estimate of less than half now passes. A delay of a node shortens the sample, since a silence counts for 1 s at most while its bytes count in full |

The reviewer's own changes have had no independent check: `simulation/signers/eviction/mod.rs` above, two expected failures that became ordinary tests, the exit of revoked nodes in
`operations/membership.rs`, and `handshake_flood.rs`, which now shares its body with a second test.

## A second check, from `ef48775` to `1ac4f73`

Another model reviewer, which had written none of these changes, read every changed test of `proofgate`, `proofgate-core`, `proofgate-model` and the Python package, and `handshake_flood.rs`.

| File | Change | Verdict |
|---|---|---|
| `operations/support/cluster.rs`, its callers, `python/tests/conftest.py` | Round time stands still until the banks have their receipts | The assertions on results are the same. Real deadlines remain in `simulate.rs`, the rolling restart and the Python examples |
| `operations/support/load.rs` | The same, while certificates are renewed, the authority is rotated, nodes are added or drained, and coordinators are added or replaced | **Loosened** until the seventh check, since one of them [missed a round](flaky-tests.md) of 5 s, probably for lack of CPU time. These five tests show that no bank is refused, but a stall of a minute now passes, and no other test times these operations. With `start_in_real_time`, each passed 3 of 3 runs, at a load average of about 50 |
| The same two fixtures | With failpoints, the fallback verifier has no system call filter | **Loosened, and partly restored.** `fallback_verifier.rs` checks the filter as before, but only with one round of the smallest model. It now also runs a later round with 100,000 parameters. The examples still run with the filter |
| `operations/sizes.rs`, `history.rs` | Only the first bank awaited the result | **Loosened, and restored** |
| `operations/replacement.rs` | `submit --wait` only repeated a submission, as in the other operations tests | **Loosened, and restored.** It is the first call again |
| `operations/doctor.rs` | Repeats `doctor` until it lists four nodes | Justified: a node with a late heartbeat is rightly absent. Every run must still have the warning |
| `operations/formats.rs` | Waits 540 s for the fixture's ports, instead of 90 s | As strict: it is set-up |
| `operations/membership.rs`, `setup.rs`, `faults/stall_reports.rs` | Revoked nodes must exit, and two expected failures must pass | Stricter. `departures.rs` checks the reason of the exit |
| `operations/resends.rs` | The known issue aborts its round | Required: `submit` now waits for the first header's decision. Same assertion |
| `faults/cut_links.rs`, `f833cd8` | The set-up accepts an early resignation | As above. The round must still end with every receipt, and `cut_link_with_one_down` requires the successor |
| `faults/bank_networks.rs` | See above | Both verdicts confirmed. The bound of `refused_upload_makes_training_stop_earlier` stays looser |
| `scenarios/body_wait.rs` | Slow commits no longer extend the wait to 600 s | Required: that was [a bug](bugs/slow-commits-restart-the-body-window.md). Two new tests bound the wait from both sides |
| `scenarios/evidence.rs` | 3 s of the thread's user time, instead of wall time | As strict for the quadratic cost that it guards against |
| `simulation/signers/eviction/` | The known loss is counted, and the run goes on | Stricter. It excuses the same two symptoms, after the same two events |
| `handshake_flood.rs` | Shares its body | As strict: 2 s, in one of 10 attempts |
| `model/levels.rs` | One bank that shifts against three was removed | **Loosened, and restored** by `1ac4f73` |
| | `1ac4f73` drops the rosters of 5 and 7 from `wrong_mean_of_one_bank_*` | **A weaker promise**, with a known issue and [its reason](bugs/wrong-mean-holds-the-running-mean.md#candidates). The limits for 10 and 20 banks are the same |
| `test_documentation.py`, `40d05fc` | Rounds of 20 s instead of 3 s | As strict on quality, and no bank may miss a round. It never asserted a speed |
| Other files | New tests, fields and mocks | As strict |

This reviewer's own changes, which only add checks, have had no independent check: `fallback_verifier.rs`, `sizes.rs`, `history.rs`, `replacement.rs`, and the shared set-up of `node_that_starts_needs_only_*`.

## The arguments for what one hacked site can still do

The same reviewer checked them by reading.

| Argument | Verdict |
|---|---|
| [Odd committees](bugs/open-fork-of-odd-committee.md) | Holds for any quorum: no fix keeps the promised number of crashes |
| [A wrong mask](bugs/open-wrong-mask.md) | Holds for any rule that counts holders. A subset has one holder more than the crashes that rounds survive, so one match must suffice, with 6 coordinators too. It does not exclude a fix with a new proof |
| [The sum of an aborted round](bugs/open-sum-of-aborted-round.md), [a lying leader](bugs/open-lying-leader-leaves-banks-out.md) | Hold within Raft and unverifiable masks. Each names a design that would fix it, so they show a cost, not an impossibility |

## A third check, from `b19e7ca` to `81f0d51`

A model reviewer that had written none of these changes read every test that was changed, deleted or renamed. No file in `workloads/` changed, and no limit or seed of a fault test.

| File | Change | Verdict |
|---|---|---|
| `faults/bank_networks.rs`, `uploads_that_fall_silent_together_*` | The banks first wait for the placement on ingest nodes | As strict. That is its premise, round time stands still meanwhile, and the assertions are the same. It fails if the leader raises the alarm but does not wait. It no longer meets, by chance, an outage while the banks are sent to other nodes |
| The same file, `coordinators_take_the_bodies_*` | Its wait became a shared function | As strict: the same code |
| The same file, `known_issue_shared_outage_*` | New | It fails for its reason, with `body_missing`. With the leader left running, all seven banks get receipts. It would take any other error of a bank for the known issue |
| `faults/bank_paths.rs`, `upload_leaves_a_path_that_drops_large_packets` | Renamed to `..._drops_its_request` | As strict: the same fault, order and assertions. The new name is right, since it passes without `Blocked` |
| The same file, `..._too_slow_for_the_body_window` | Its lines moved | As strict. Both tests passed 9 of 9 runs |
| The same file, `known_issue_upload_leaves_*` | New | It fails for its reason: without the black hole, the receipt arrives within its 10 s |
| `upload_targets.rs`, `upload_passes_nodes_whose_statuses_arrive_*` and `node_that_was_blocked_*` | Deleted with `Blocked` | **A weaker promise**, with a known issue and [its reason](bugs/upload-stays-on-a-black-hole.md). The changelog and `uploads.md` no longer make it |
| `upload_flow.rs`, `only_a_call_that_delivered_nothing_is_blocked_and_each_stall_doubles_the_timeout` | Deleted | **Loosened, and restored** by the reviewer as `each_blocked_connection_doubles_*`. It also pinned the doubling up to 32 s, which remains. With a limit of 8 s, `bank_congestion`, `bank_networks` and `bank_paths` pass; with 4 s, `bank_congestion` fails |
| The same file, `rate_is_the_better_of_two_samples_*` | Expects a factor of 2 instead of 1.25 | As strict: the same inputs, and exact values. It pins **a weaker promise**, with [its reason](bugs/outage-of-a-shared-link-moves-uploads.md): an upload stays on a path with 50 to 80% of the needed rate |
| `test_equivalence.py`, `test_a_copy_is_refused_after_a_skip_*` | A fourth case, and a garbage collection | Stricter. The new case fails with the Python code of `b19e7ca`, and the other three keep their targets alive |

The new rule that only an upload's first call can be too slow has no test: those three files of fault tests pass without it.

## A fourth check, from `14a659d` to `1d2f687`

A model reviewer read the changed tests, and found these weaker. It did not see the restored ones.

| Test | What was weaker | Result |
|---|---|---|
| `hostile_load.rs` | A longer timeout, a slower flood, and no memory limit with default settings. A new limit on the delay had to hold in only one of four rounds | The earlier test is restored beside the new ones. The new limit is dropped |
| `handshake_flood.rs` | Any socket could close first, and one case had ten attempts | Restored. The flood from many addresses has only a unit test |
| `bank_paths.rs`, the black hole | Only the move was due within 10 s, and not the receipt | Restored |
| `folds.rs`, `lost_bodies.rs` | No test on processes expected `DataLost` | One does, for a round that 0.3 has begun |

`byzantine_leader.rs` keeps its assertions. It gives the signers every attestation and no order record, so it tests neither.

## A fifth check, from `1d2f687` to `4785eac`

A model reviewer that had written none of these changes compared the restored tests with those of `14a659d` too.

| Test | Verdict |
|---|---|
| `hostile_load.rs`, the restored test | As strict as at `14a659d`: the same calls every 20 ms, 180 s and 500 MB |
| The same file, with capped memory | Its timeout fell from 270 s to 180 s. It no longer bounds the pause of the body window more tightly than that; only the scenarios of `proofgate-core` do |
| `handshake_flood.rs`, one address | As strict as at `14a659d` |
| The same file, slots that become free | One attempt and the first socket, but 10 s instead of 2 s. That is still below the timeout of the bug |
| The same file, many addresses | **Deleted, and restored** by this reviewer. It fails if every handshake may take 2 s |
| `bank_paths.rs`, the black hole | As strict as the known issue that it replaced: the receipt within 10 s |
| `lost_bodies.rs` | Stricter: it expects exactly `DataLost { lost_count: 1 }`, and a next round |
| `history_survives_quick_replacements` | Rewritten with a failpoint, since it passed without its fix. It has one round instead of 150, so no longer covers a history of several batches |
| `outages.rs`, `simulate.rs`: banks that reach no coordinator | Deleted with their mechanism. **A weaker promise**, with a known issue |
| `roles.rs`, `test_a_tree_keeps_its_excluded_statistics` | The layer now has a scale. **A weaker promise**, with a known issue, in exchange for frozen scalers |
| `test_ranks.py`, `test_base_statistics.py`, the rest of `test_equivalence.py` | As strict or stricter: the same assertions, a barrier that is no collective call, and new cases |
| `repeated_submit.rs` | Required: a dangling link is now written through. A cycle must still fail |

Three fixes had tests that nobody had seen fail. With each fix reverted:

| Reverted | Result |
|---|---|
| The audit of an export's earlier rounds under their own `class_floor` | `sizes_weight_the_model_but_not_the_report` fails with "class_floor of the round is 2" |
| An attestation without the model that an order replaces | `rollback_ends_the_wait_for_a_model_that_cannot_be_attested` times out at the rollback |
| The call to a failed holder that has a lead | Both unit tests of [an outage of the majority](bugs/short-outages-repeat-uploads.md) fail |

## A sixth check, from `4785eac` to `c7c083f`

A model reviewer that had written none of these changes read every existing test that they touch.

| Test | Verdict |
|---|---|
| `outages.rs`, the body window | The rule changed from a restart to a doubling, with the same tolerance and more cases. **It had lost the node that leaves the placement repeatedly**, which is restored |
| `folding.rs`, thin links | The known issue has a real size and folds of 60 s. **It had lost its control**, a small fold of 15 s that completes by backoff alone, which is restored as a test |
| `test_keras.py`, a variable that a callback assigns | An error replaces the warning. **The case of `running_factor` had lost its count of tensors**, which is restored |
| The known issues of that variable and of `roles.rs` | Deleted. They expected the state to be submitted or kept; their successors expect a refusal that names `skip` |
| `recorded_outcomes.rs` | Stricter: the known issue is a plain test, which also expects the vote and no early readiness |
| `fallback_verifier.rs` | Stricter: the model is large enough to need threads |
| `handshake_flood.rs`, `stall_reports.rs`, `retention.rs`, `finalization.rs`, `test_ranks.py` | As strict: shared setup, with the same values and assertions |
| `seeds.rs`, `byzantine_leader.rs` | As strict: by default the same seeds, and no order records |
| `cut_links.rs`, `eviction.rs`, `lost_disks.rs`, `test_equivalence.py`, `test_flower.py` | Only new tests |

Two new tests had not been seen to fail:

| Test | Mutations |
|---|---|
| `bulk_call_times_out_only_once_the_link_is_idle` | It needed a transfer within 2 s of real time, and now runs on a paused clock. It fails if the link always or never counts as idle, if earlier bytes count, and if the threshold ignores `timeout` |
| `fetch_state::tests` | They fail if the latest fetch, a failed one or another round's sets the delay, if that is not doubled, and if no download is shared. They passed with ended downloads left in the map, and now check that |

## A seventh check, from `b1988ac` to `68d5ea9`

A model reviewer that had written none of these changes read the removed lines of the Rust and Python test directories, and the unit test that `a001b68` and `68d5ea9` changed.

| Test | Verdict |
|---|---|
| `fetch_state::tests`, `68d5ea9` | Required: a failure is now shared. **Its retry started after both callers had ended, and so never met a finished download.** It now starts earlier, and fails without that check |
| `a001b68`, and the three restored checks of `a39797a` | Stricter |
| `bulk_call_times_out_only_once_the_link_is_idle`, `a39797a` | Stricter: it covers two busy periods, and a link just below the threshold |
| `refused_upload_makes_training_stop_earlier` | **Restored.** The lead time must cover the link's 46 s, less the share of bytes that were sent while the node was silent, and never less than 23 s. In 10 runs that share was 2% or 33 to 38%. It fails with a quarter of the estimate. The lead times were 108 to 151 s, so half of the estimate would still pass |
| `operations/support/load.rs` | **Restored.** A round fails once its nodes have been idle for 10 s before a receipt, which was its duration with the longest extension. Time in which a thread of a node is runnable or waits for a disk does not count, so a stall in a busy loop is still missed. At a load average of 137, no receipt took over 0.25 s of it. A bank that sleeps fails it |
| `forged_codes_cannot_collapse_a_variance`, `false_norms_do_not_compound_the_step_gain` | **Loosened, and restored.** Their adaptive bounds ran only under version 2 of the rules. They pass under version 3 with the same limits. The second needs 66 banks there, since 33 of 50 cannot set both the median and the gain |
| `a_bank_that_forges_a_decay_*` | Runs only under version 2. Its successor in `levels.rs` allows 0.4 instead of 0.1, for one bank in 20 instead of 32 that forges every code |
| `test_bank.py` | Required: an update of an unsealed round may be sent again. **It was the only test of that refusal in Python**, which `test_replacement.py` now has |
| `faults/byzantine_raft.rs`, `uploads.rs`, `lost_disks.rs`, `operations/page.rs`, `retention.rs` | Only imports lost lines |
| `simulation/folds.rs`, `workers.rs`, `world.rs`, `signers/node.rs`, `signers/mod.rs` | As strict: they pass the queue of acceptances and the order record |
| `simulation/signers/finalization.rs` | Required: no signer seals a sum that the log lacks |
| The checker's tests, `simulate.rs`, `client/failover.rs`, `operations/releases.rs` | Stricter: fewer excuses, exact counts, one attempt instead of ten, and more cases |
| `scenarios/batches.rs`, `weights.rs`, `operations.rs`, `replacement.rs`, `operations/bank_answers.rs`, `model/settings.rs` | Required by a fix each, with equally exact expectations |
| The other files | As strict: new fields, and stopped round time |

Another model read this reviewer's own changes (`5754f82`), without running them. Each keeps the earlier case and its limit, and adds a check. The lead time's limit is never below the earlier 38 s.
The new cases of `forged_codes_cannot_collapse_a_variance` forge the first code of the growth, and must change the variance. The idle time of `load.rs` remains weaker than a real deadline.

The same reviewer read the others' changes up to `dcc420f`:

| Test | Verdict |
|---|---|
| `snapshot_archives_no_round_without_a_signed_announcement` | As strict on its subject: the same forged snapshot is refused, and a second one. Its control now pins both sides of **a weaker check**, [two missing rounds per eviction](bugs/newcomer-refuses-the-state-of-an-eviction.md) instead of one |
| `folding.rs`, the known issue of a hung holder | Deleted. It tested the scheduler's timeout, and the fix is at the holder, with a fault test |
| `hostile_load.rs`, `client/failover.rs` | As strict, with a further test each |
| `test_base_statistics.py`, `test_keras.py` | Stricter: two known issues are plain tests, with more cases |

Up to `e6e4884`, the tests of three undone fixes in `cluster_restarts.rs`, `failing_disks.rs` and `power_losses.rs` became known issues. `old_volumes_do_not_replace_the_absent_member_*` still requires the error
to name the member, but no longer the round. `a_new_session_asks_a_second_coordinator_at_once` is stricter, since it no longer passes by reaching the rate limit.

## Loosened before release 0.4, and checked afterwards

A model that had written none of these changes read each against the code.

| Test | Verdict |
|---|---|
| `alarm_of_a_stopped_node_grows_older_*`, `669870d5` | **It hid a bug, and is restored.** A new leader dropped the alarms of a stopped node, although the manual promises 15 minutes. The leader now inherits them. The test fails if the alarm ever disappears, and also kills the leader |
| `alarm_of_another_node_grows_older_without_a_leader` | The same excuse, and restored too |
| `list_confirmed_orders`, `fae4c050` | **Narrowed.** The earlier rule is wrong: it fails at seed 3719, since what the leaver holds does not reach its replacement. But the change dropped the adversary's confirmation for every order. It now counts again, and only the leaver's does not. Seeds 0 to 5,999 pass |
| `bank_congestion.rs`, `1cf8a557` | **Loosened, and restored with the new uploads.** It had required one receiving node, and under 5 bodies in all, at a round trip of 100 ms with pauses of 3 s per 350 kB and of 5 s per 200 kB. It kept only the second pause, on a fast link, with 8 bodies and any number of nodes. |
| The old-volume test, `fe113f88` | Deleted with the fix that it tested, so the [bug](bugs/old-volume-was-not-read.md) had no test at all |
| `old_volumes_do_not_replace_*` | **Loosened, and narrowed.** Its error no longer had to name a round. It must again name the missing certificates: up to the last round, or the one before if the members that answer have no record of that |
| `forged_levels_of_one_bank_in_twenty_*` | **Restored to 0.1 later,** by the sparse part, with `forged_codes_of_one_bank_in_32_*` for the new codes. Before it, one bank that forges every code moves a variance by up to 0.29 among 32 equal banks, and 0.44 among 20. With the test's spread of 10%, those are 0.19 and 0.30. The test of version 2 forges only one channel's growth and decay. The limit reflects [the product](bugs/one-bank-poisons-running-statistics.md) |
| `operations/support/load.rs` | Unchanged. It holds round time until every bank has its receipt, and fails after 10 s of idleness. A real deadline would make it a timed test on two loaded cores |
| The signers' check of liveness | It excused an [abort that waits for a signer](bugs/abort-waits-for-a-missing-signer.md), and no longer does |

## The changes since 0.4

A model that had written none of these changes checked them by reading, from `fe113f88` to `e4516f0d`, and ran nothing. It read every file that lost lines in the fault, operations, scenario and simulation tests,
the history checker and `workloads/`. No seed changed, and no `should_panic` hides a test that used to pass.

| File | Change | Verdict |
|---|---|---|
| `scenarios/congestion.rs` | Rounds of 600 s instead of 20 s, and half of the banks send at 0.01 of `min_upload_rate` instead of 0.04 | **Loosened.** Together they stay below that rate, so no case fails if a minority can pause the window. The known issue passes because of the longer round, and [what remains](bugs/congested-links-refuse-banks.md) has no expected failure. Edit 1 |
| `faults/support/cluster.rs` | No `silence_timeout` of 1 s, except in `bank_networks.rs` and two tests | **Loosened.** The default is now covered. But a bank that a node's failure silences has its whole window, up to 16 s, instead of about 2 s, and the setting keeps its promise. Edit 2 |
| `scenarios/body_wait.rs`, `new_leader_awaits_*` | A node now lists the silent uploads | **Loosened.** A new leader no longer awaits a shared outage whose connections have closed. That has [a reason](body-leases.md#options), but the bank guide still promises the wait, and no known issue names it. Edit 3 |
| The same file, `failure_of_a_node_*` | The failure follows the deadline | **Loosened.** In the second case it also follows the refusal, and so tests nothing. That case had shown that a failure does not excuse a long-dead bank; it now does. Edit 4 |
| The same file, `outages.rs`, `hostile_banks.rs` | Leases; three tests deleted or merged, and two replaced by one | **A changed promise**, in `docs/closing.md`: 15 s of silence end the wait, during a backlog too; an upload that can finish gets the upload limit; "too slow", the doubled window and the pause for an overloaded minority are gone. The tolerances are the same or tighter |
| `operations/unknown_keys.rs` | `AddProposal` and `ListProposals` are exempt, since their handlers deny an unknown key | **Loosened.** They do, but no test sends them such a key. Edit 5 |
| `faults/cut_links.rs`, `*_three_links_away_*` | One round within 120 s, instead of five elections within 15 s each | **Loosened.** The repetitions excluded a lease that expires by chance. Edit 6 |
| The same file, the other tests; `restored_machines.rs` | They await `link_cut` and a round instead of a resignation, or cut more links | Required: [relays](../docs/elections.md#cut-links) replace those resignations. The rounds must still end |
| The checker's `model.rs`, `aggregate.rs`, `inference.rs` | Above 256 participants and 65,536 values, any of four roundings of the sum passes | **A weaker promise**: [the step may be rounded](../docs/compact-step.md). The sum's hash is still exact. Only `proofgate-model` tests that the finest bins that fit are chosen |
| `faults/power_losses.rs`, `failing_disks.rs`, `restart_refuses_volumes_*` | Three expected failures were replaced | Justified: each demanded an undone fix. The first has a failpoint instead of a power cut. The third expects the refusal, and `salvage.rs` tests the recovery |
| `faults/abort_votes.rs`, `confirmed_orders.rs`, the rest of `cluster_restarts.rs`, `operations/export.rs`, `scenarios/signer.rs`, `replacement.rs` | Expected failures became tests | Stricter. The abort has 120 s, since its 5 s only bounded the expected failure. The error on old volumes names a round again, but either of two |
| `faults/bank_congestion.rs`, `stall_reports.rs`, `simulation/signers/` | Earlier limits are restored, and excuses removed | Stricter. On even seeds the eviction knows the last confirmed order, and must still complete |
| `simulate.rs` | The known issue has a passing twin, with an outage of 9 s instead of 20 s | Stricter |
| `operations/releases.rs`, `sizes.rs`, `scenarios/formats.rs` | Tests of earlier programs were deleted with their code | **A weaker promise**: one minimum protocol version. Stored data of every release is still tested |
| `operations/compact_step.rs` | The received bytes are limited only for the new code | **A weaker promise**: banks no longer parse the block code |
| `operations/certificates.rs`, `doctor.rs`, `monitoring.rs`, `setup.rs` | Certificates of 15 minutes instead of days | **A changed promise**: warnings start in the last quarter of a lifetime. A unit test has the 30 days |
| `operations/formats.rs`, `deployment.rs` | `--allow-unsigned`, approvals, and exactly one alarm instead of none | Required, and as exact |
| `workloads/real_round.toml`, `flower_comparison.toml` | No `step_bits = 4` | They now run the default step, so their figures differ from those of 0.4 in that too |
| `faults/bank_paths.rs`, `operations/hostile_load.rs`, the other files | Another constant of 4 s, new fields, round ids, and moved tests | Mechanical |

These edits make the loosened tests strict again. Their expected values come from reading.

1. Pass the round's duration to `Scenario::start`. Use 600 s only in `any_minority_*`, and `DEADLINE_MS` elsewhere. Restore the case `(30, 0.04)`. It expects the refusals that the known issue describes, so name that in its comment.
2. Restore `silence_timeout: Some(Duration::from_secs(1))` in `Setup::new`, and `None` in `silent_bank_is_awaited_by_default`. To cover the default too, let an environment variable unset it, as for the committee's size, and run both.
3. Keep the test of 0.4, with `wait_for_refusal(|_, _| None)`, as an expected failure. Add it to `docs/known-issues.md`, and to the third promise of `docs/bank-guide.md`.
4. Replace the second case with a header at 1,000 ms and a failure at `DEADLINE_MS + 600`. The earlier rule expects 1,000 ms, and the code gives 2,600 ms. Either fix `Lease::excuse_failure`, or expect 2,600 ms and say so in `docs/closing.md`.
5. In `unpinned_keys_read_no_state_and_hold_no_seal`, send `ListProposals` and a well-formed `AddProposal` as `operator-9`, and expect `Code::PermissionDenied` from both.
6. Restore `for _ in 0..5` around the test's body.

Edits 1, 3, 5 and 6 were made as written, and edit 4 with the value 2,600 ms. Edit 2 was not: the fault tests are meant to run the default wait, and those that test `silence_timeout` set it.

Two later changes have had no independent check. `the_floor_is_no_lower_than_the_links_allow` expects 0.16 s for its download instead of 0.17 s, since the floor now sends the coded step, 165 KB instead of 175 KB.
`an_output_file_keeps_its_symbolic_links_and_its_mode` expects the new refusal of an open file that is not empty.

## The changes from `c320c301` to `ef6e2142`

A model that had written none of these changes read the diff of the fault, operations, simulation and overload tests and of `simulate.rs`, and ran nothing.

| Test | Commit | What was lost | Smallest fix |
|---|---|---|---|
| `lost_bodies`: `only_the_bank_that_is_gone_*`, `banks_upload_again_in_a_round_of_release_0_3`, `round_of_release_0_3_is_aborted_*` | `2106478d` | **Loosened.** A wait for `NeedsBody` was added after 2 timeouts in 25 runs, whose cause is unproven. The tests no longer upload before the holders report their loss, which `ingest/admission.rs` admits on purpose (`has_restarted`) | Remove the wait. Retry until the upload succeeds or returns "does not need this body", and print other errors. The outcomes then show whether that answer was true |
| `unknown_keys::every_rpc_denies_*` | `20541240` | **Loosened.** `ListTasks` is exempt for unknown banks and operators, and no Rust test names it with such a key. Its handler does deny them. `ed3b6d69` restored only the revoked bank | In `unpinned_keys_*`, send it as `operator-9`, `bank-99`, and `bank-1` with another key. Expect `PermissionDenied` |
| `folds::holder_reports_its_hung_read_*`, now `coordinator_names_a_holder_*` | `d4dbf16f` | **Loosened.** The assertion on the reported hang has no successor. Despite its name, the test checks only that the read hung and that the round ends | Call `request_fold` with a finite hedge delay, and expect `Running` with the holder in `late_nodes` |
| `folds::each_request_for_a_fold_cancels_*`, deleted | `d4dbf16f` | **Loosened in part.** The design removed the cancellation, but this test also bounded a coordinator's jobs. Nothing tests `MAX_JOB_COUNT` | Request 13 folds from a holder that never answers, and expect the first to fail |
| `growth::audits_exports_and_a_rejoin_*` | `21c86378` | **Changed workload.** Two rounds now precede the first export. No export runs during the warm-up, when a bundle needs every certificate | Export after each of the four rounds |
| `false_backlogs::only_the_leader_requests_a_fold_*` | `d4dbf16f` | **Doubtful.** "exceeds the 10 banks" became `NoMajority`, which a follower also returns before it has applied the round. One such reply passes | Run the control case of 10 bodies before the case of 11 |
| `deployment::the_guide_deploys_*` | `05ee2deb` | **Doubtful.** The authority and the certificates of banks and admins now survive the disaster. That follows the new guide, but the design did not plan it. Old nodes' certificates stay valid | Keep the loss of the authority as a second case |
| `overload::throughput_holds_on_overloaded_cpus`, `slow_site_costs_*` | `d4dbf16f` | **Doubtful.** Their limits are unchanged, but they stopped failing in the commit that rewrote the simulation's model of folds | Claim both fixes only as far as real processes show them |
| `retention::tests`, the randomized test (a unit test) | `80566c2d` | **Loosened.** Its limit no longer counts inherited folds, which can now accumulate with each restart in a round | Also limit the total, by the number of restarts |

Another 33 changed tests are as strict or stricter, as is the port of the deterministic simulation; changes that only add a field are not counted.

Six tests are weaker because the design keeps bodies in memory. `verified_bodies_survive_a_power_loss_*` now has the banks send again. Five that need a sync or disk space now set `retain_proofs`: both `*_proof_syncs_hang_*`, `*_every_upload_target_hangs`, `coordinators_without_space_*` and `*_second_copy_cannot_be_synced`.
No failpoint that the fault tests arm by a literal name has disappeared from the product.

**`8711376f`** makes edits 1, 3, 5 and 6 as written. Edit 4 expects 2,600 ms, which was allowed only if `docs/closing.md` says that a node's failure excuses a long-silent bank; the commit does not change that file. Edit 2 remains undone, as recorded.
**`25971930`** is as strict: the floor follows the step's 165 KB (not recomputed), and the changed output case gained a test of the refusal.

**`80566c2d`** closes the four ways to lose or bypass the checked fold: a snapshot, a false `Fold`, a restart, and the deletion of a shared blob. The check of the signer's head in `follow_log` has no test, nor has the lock in `delete_superseded`.

**Not read:** new tests in new files, `bank_networks.rs`, the scenario tests (so also `f8384b08`'s replacement of edit 3), other unit tests, the data plane's and the Python tests, the tests added by `80566c2d` in `scenarios/`, and the signer's `extend`, on which the fix for restarts relies.
Unchanged fault tests were checked only for their failpoints' names and, in part, their use of body files.

Outside that reading, the author of `slow_link_of_the_bank_repeats_little_*` raised its limit from a third to half of the body after it had failed.

The guard in `follow_log` first stood before the loading of the logged fold. `forked_log_gets_no_second_set_receipted_or_unmasked` then stalled without its alarm, and the guard was moved; the test is unchanged.

The scripts that reproduce earlier bugs through raw gRPC were run as copies that send the header `proofgate-protocol`. In the copy of `slow_uploads_hold_memory`, a reservation has two blocks instead of three.

## Made strict again

A model that had written none of those changes made these edits. The next section checks them.

| Test | Edit |
|---|---|
| The three of `lost_bodies` | They upload at once again. "Does not need this body" ends the retries only if the log has a new holder, since a node that has not yet heard of the restart says so too. A fourth test forces [the cause of the timeouts](bodies-in-memory.md), and its bank gets a receipt |
| `unknown_keys`, `growth`, `false_backlogs`, the test of `retention` | As the table proposes |
| `folds` | `coordinator_names_a_holder_whose_read_hangs_and_keeps_12_jobs` checks `late_nodes`, and that the 13th job, and no earlier one, cancels the first |
| `deployment` | After its restore, it loses the authority too, and restores again with new certificates for everyone |
| `overload` | Unchanged. The docs give the figures of real processes beside those of the simulation, and list the overload of small bodies as open |
| `slow_link_of_the_bank_repeats_little_*` | A third again. The product's budget of repeated bytes is now a third too, except for bodies under six blocks, for which a third failed `upload_leaves_a_second_path_*` under load |
| `operations/support/load.rs` | The deadline is real again. Round time stands still only in a 250 ms interval in which a thread waited for a CPU for a quarter of it, or for a disk, and a bank lacks its receipt. The limit of 10 s of idleness stays for those intervals |
| The forged decay | Unchanged: `forged_levels_of_one_bank_in_twenty_*` already has its limit of 0.1 again |

`compact_step.rs` now orders the block code through the library, since `operator configure` refuses it. Its assertions are the same.

## The changes from `9bc118fd` to `b3f2658a`

A model that wrote none of the changes read the diff of every changed Rust and Python test, and ran nothing. No test was deleted, and no fault test's limit, timing or seed changed.

| Test | Commit | Verdict |
|---|---|---|
| The three of `lost_bodies` | `543db74b` | **Stricter than proposed.** The wait is gone, and "does not need this body" counts only with a new holder in the log |
| `unknown_keys`, `growth`, `false_backlogs`, `deployment`, the test of `retention` | `543db74b` | **As proposed** |
| `folds` | `543db74b` | **As proposed.** It checks `late_nodes`, that 12 jobs stay, and that the 13th ends the first |
| `slow_link_of_the_bank_repeats_little_*` | `543db74b` | **As strict as at first:** a third |
| `operations/support/load.rs` | `543db74b` | **Stricter, but not as strict as at first.** Round time still stops if any thread of the test's process or its descendants is delayed. That includes the clusters of other tests, so in a parallel run on few cores the deadline is seldom real, and the limit of 10 s of idleness is what remains |
| `overload::throughput_holds_*`, `slow_site_costs_*` | `8b28df2c` | **As strict.** The simulated nodes now refer uploads, as real ones do. The limits are unchanged |
| `node_behind_a_full_link_is_not_reported_*` | `e4e502a3` | **Stricter.** It was an expected failure |
| `small_bodies_wait_for_slow_verifiers_*` | `8559fba9` | **As strict.** Its idle load has a commit time, since 0 now means no sample. A new test covers 0 |
| `entries_of_large_bodies_are_further_apart_*` | `3a9f1196` | **Changed with the design.** The least interval is 12 ms instead of 6 |
| `banks_and_nodes_install_the_renewals_*` | `bc782cab` | **Stricter.** One command must install the renewal, instead of any number |
| `the_model_is_the_exact_sum_*` | `f7bc8928` | **Stricter.** It also salvages and restarts from the record of a step. It kills the nodes; no test drops unsynced writes while only the record exists |
| The simulation of evictions | `39c2d29f` | **As strict.** Runs without tasks draw the same numbers. Only runs with tasks and a change of the committee accept lost rounds |
| The restores in `archive`, `export`, `replacement`, `salvage` and `task_faults` | `b58c4e14` | **Stricter.** They now verify the export, for which they name the old `consortium.toml`. `deployment` covers a restore without it |
| The simulation's oracle of seals | `c127b51b` | **A correction.** It counted a newcomer's signature toward the majority of an earlier committee, which no signer does |
| `isolated_tasks` in `support/cluster.rs` | `d8c1703a` | **Slightly weaker, and right.** After a handover, the other tasks may make the transitions that were due. Any other change still fails |
| A simulated task's signer | `603d7284` | **A correction.** It inherits the order record as a coordinator's does. The invariants are unchanged |
| `a_certified_step_that_does_not_give_*` | `e07f0456` | **As strict.** It awaits the background read of the optimizer state, and still compares the whole set of reads |
| `banks_and_bulk_connections_take_turns_*` | `e07f0456` | **As strict.** One worker now gives the two threads that it checks |
| `upload_leaves_a_second_path_that_is_too_slow` | `b3f2658a` | **Unchanged.** It failed after `543db74b`, and the product was fixed: a body of under six blocks may repeat two blocks, up to half of it |
| `archive`'s `has_metric` | `66dbbf5b` | **As strict** for the default task. A further task's series may be absent at first |

The other changed tests only gain cases, or follow a new field or signature. The files in `workloads/` were not compared.

## The scenario and data-plane tests, and the last changes before 0.5

A model that had written none of these changes read what the checks above had left out, from `fe113f88` to `8cf81ef4`. Each restored test passes, and none has had an independent check.

| Test | Verdict |
|---|---|
| `faults/bank_networks.rs` | **As strict.** It sets the silence timeout of 1 s that it had before, and has one more test. That test and `new_leader_awaits_closed_uploads_*` replace edit 3 with a fix |
| `scenarios/folding.rs`, holders that are silent in turn | **Deleted, and restored.** It now also covers a silence that counts as down, and expects the fold's exact end |
| The same file, `range_timeout_is_short_*` | **Deleted, and restored** for the hedge delay: under 1 s at first, and three times a slow fold's duration after two of them |
| The same file, the recount "without another site" | **Changed with the design.** Two sites add every body, and a new test leaves out a site that disagrees. If both return the same wrong sum, a recount can select them again |
| The same file, the silent holder | It is replaced after 1.5 s of silence instead of 0.5 s, or once the fold is overdue. The test covers both |
| The same file, slow folds and thin links | **Stricter:** exact times, up to 600 s. The known issue with elections became a test that a new leader resumes the folds, which has no slow link |
| `body_wait.rs`, `congestion.rs` | Edits 1 and 4, as proposed. The other scenarios only gain cases, or follow new fields |
| Data plane, an incomplete body after a restart | **Deleted, and restored** for the files of release 0.4, which an upgrade in mid-round still reads |
| Data plane, a failed sync of several writes, and a copied proof that would take reserved space | **Deleted, and restored** as one test of the group commit of proofs |
| Data plane, the others | They moved to `proofs.rs` and `eviction.rs`, or tested the sync and the copying of bodies, which are gone. A resumed upload may now repeat no byte. `slow_senders.rs` follows the smaller reservation |
| `workloads/large_model.toml`, `many_banks.toml` | **Other workloads under the same names:** 3,000 banks at 20,000,000 parameters instead of 300 at 64,000,000, and 12,000 banks instead of 10,000. Their figures do not compare with those of 0.4 |
| `workloads/overloads/`, `full_restart.toml` | **New since 0.4, and changed while they were measured.** The CPU cases have twice the banks in half the time, but the coordinators no longer stutter, and the ingest nodes stutter less. `disks.toml` no longer spills. Four have longer rounds. No test runs them, and only figures from one version compare |

It then read the changes up to `e961ca85`.

| Test | Verdict |
|---|---|
| `forged_levels_of_one_bank_in_twenty_*`, `forged_codes_of_one_bank_in_32_*` | **Loosened, and restored.** They forged only whole sides, and no longer single levels. The first does again, and their author added `inconsistent_codes_*` for the second |
| `forged_codes_cannot_collapse_a_variance` | **Slightly weaker.** Under version 4 the forgery may have no effect, so the test no longer shows that it hits the right codes. The test of the specification does |
| The two aborts in `eviction/answers.rs` | **A changed promise.** With one signer the round opens again, which a new test requires |
| The known issues of a repeated eviction, the simulations of tasks and of the lying leader | **Stricter:** the same seeds must pass, and a lagging task is no longer excused |
| `salvage.rs`, `task_faults.rs` | As strict, with further cases. An order must now be damaged in its second copy too |
| The sums and projections of `proofgate-proof` | As strict, for the functions that replace theirs, with five malformed encodings. Two tests were deleted with their code |
| The overload simulation | As strict: the same draws and limits |
| The other files | New tests and fields |

## The changes from `59bea741` to `9bde3277`

Three models, which had written none of the changes, read them.

| Test | Verdict |
|---|---|
| Three tests of exports over expired rounds | As strict. They admit a failure only if every gap is one that was a warning before. `an_export_names_the_rounds_that_have_expired_*` is stricter |
| `approvals.rs`, `task_faults.rs`, `certificates.rs`, `formats.rs` | As strict, or with further cases |
| `no_sum_of_a_training_lacks_a_bank` | **A changed promise:** a repeated level is free. No test then showed that the sent digits repeat, so `level_repeats_its_digits_or_is_paid_again` was added |
| `test_a_copy_is_refused_after_a_skip_through_another_model_object` | Stricter: an acceptance became a refusal |
| `conftest.py` | It clears the records of loads between tests, which changes no assertion, but hides interference between the loads of one process |
| `one_coordinator_can_neither_fail_a_fold_nor_choose_the_blame` | **Weaker:** two replies could fail the fold or blame the victim. Its author then restored a check of every outcome |
| `banks_upload_again_if_their_holders_send_heartbeats_but_no_sums` | Now `bodies_are_read_directly_*`, and stricter for its fault. It no longer covered a repeated upload, which `banks_upload_again_if_no_adder_reaches_*` now does |
| `simulation/folds.rs` | **Slightly weaker:** a plan with a revoked adder is a failed fold, and no panic |
| `scenarios/folding.rs`, the overload simulation, the tests of connection capacity | Stricter |
| `coordinator_reserves_space_*` | Equivalent: it reads the reserve at an ingest node, which copies the coordinator's |

A fourth model read the later changes, up to `5c79d7aa`.

| Test | Change |
|---|---|
| `body_window_waits_while_the_disk_of_every_upload_target_hangs` | It failed once drained coordinators [replaced missing ingest nodes](bugs/drains-stall-after-a-revocation.md), since the round no longer stalled. Their writes of proofs now fail too; the assertions are the same |
| `ingest_nodes_with_memory_need_no_disk` | For the same reason, the coordinators' writes of bodies now fail. That was added after the review |
| `a_bank_that_missed_rounds_reads_their_steps_or_else_the_model` | It failed under load if the background read of the optimizer state came before its check. It now awaits that read, and expects it. **Slightly weaker:** a join that blocks on that read would pass |
| `retention_deletes_old_models_and_keeps_every_certificate` | Its second export passes over expired rounds, so it now expects exit status 1 and that gap |
| `one_bank_that_sends_every_hostile_call_*` | It has the same limit without its failpoint, is ignored by default, and runs alone in CI |
| `leader_that_resigns_with_one_down_is_followed_again` | A round is open during the resignation, and the test awaits that round's receipts instead of a new round, so that it fails without its fix. **Weaker in part:** it publishes no round afterwards |
| `one_coordinator_can_neither_fail_a_fold_nor_choose_the_blame` | Against 0.5, `Overdue` may come one reply later or after two signatures, and false blame is excluded at every reply |
| `followers.rs`, `restores.rs` | Further faults, but **weaker in part:** one verifies two rounds later, and in the repeated restore no bank stays revoked |
| `upload_turns` | A changed promise: a turn passes after 5,250 ms instead of 5,000 |
| `test_precision.py`, `test_private_tensors.py`, `test_query_data.py` | **Weaker,** since fixes were withdrawn: arrays that a program has rounded itself, a flattened private table and the score of `-inf` are known issues. The widened module has fewer cases |
| The other files | As strict or stricter |

## The observer's clock

A model reviewer read these changes. The correction of the second row came after that.

| Test | Change |
|---|---|
| `silence_that_the_leader_has_caused_*`, `long_outage_of_the_majority_loses_no_body`, `leader_that_takes_no_heartbeat_replaces_no_fold` | They set silences by hand, and relied on corrections that the [observer's clock](repeated-work.md) has replaced. They now deliver heartbeats to that clock, with the same times and assertions. The last also covers a leader that hears only itself or the coordinators |
| `second_leader_in_a_row_that_answers_late_stays_for_a_minute` | Now `successor_stays_only_if_it_answers_late_as_its_predecessor_did`, with the same three cases and times, in a round that ends after 1 s. A changed promise, with its own test: the probation lasts while the round's overload does. The first replacement had lost the cases of mixed causes, as the reviewer found |
| `replaced_coordinator_with_an_empty_log_exits_after_earlier_replacements` | Unchanged. Letting its first two leavers heed the peers' denials was weaker, and was withdrawn |

## A training without a sum

`test_known_issue_a_training_without_a_sum_pins_no_banks` expected a bank to join a training of other banks while its answer to the first was in an open round. The others could still complete that round, so the refusal is right.
`test_a_training_pins_its_banks_only_while_a_sum_may_be_known` expects it, and expects the second training to finish once that round has ended at its deadline.

## Tests of untested checks

Each test failed when its check was removed.

| Check | Test |
|---|---|
| The signer's head in `follow_log` | `fold_of_a_forked_log_replaces_no_sum_that_backs_receipts` |
| The lock in `delete_superseded` | `no_sum_is_written_while_a_superseded_one_is_being_deleted` |
| A restart with expired approvals needs two peers, and no more | `restart_with_expired_approvals_is_installed_once_two_peers_offer_it` |
| The saved id in `select_task` | `task_selection` |
| The sync of a step's record | `the_model_is_the_exact_sum_*`, which now cuts the coordinators' power where it killed them |

## A committee that has grown to five

`alarm_of_a_stopped_node_grows_older_and_a_newcomer_raises_none` grew a committee from 4 to 5, stopped two members, and expected a leader. Such a committee now
[needs four](bugs/restored-machine-votes-before-its-peers-answer.md#a-committee-that-grows), so the test failed. It grows one from 5 to 6 instead, with the same faults and assertions.
`committee_that_grows_from_4_to_6_confirms_nothing_with_3_of_5` asserts the new behavior. A model reviewer found the assertions the same, and that they follow a weaker promise for such committees.

## A leaver that ignored its denials

`replaced_coordinator_with_an_empty_log_exits_after_earlier_replacements` disarms `ignore_denials` only for its last step. Its two preparatory replacements thus require that each leaver gets the entry of its replacement, which Raft does not promise.
An edit disarmed it at the start. A reviewer had found that same edit weaker before, so it was withdrawn again, and the test is unchanged. So are the crash tests of `committee_changes.rs`, which have the same requirement.
