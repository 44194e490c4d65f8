# Bugs

Each file says who found the bug, how it showed, its cause, the fix or the failed attempts, its test and its cost.
The [known issues](../../README.md#known-issues) rank the open ones.

## Open, in whole or in part

- [Banks that reach no coordinator](banks-that-reach-no-coordinator.md)
- [The running statistics of a PEFT base drifted from the published model](base-statistics-drift-under-an-adapter.md)
- [A download counted as finished once it was buffered](buffered-download-is-no-wait.md)
- [`allow_changed_banks` admitted any change of a training's banks](changed-banks-were-a-blanket-consent.md)
- [Commands timed out on slow links while their bytes advanced](commands-time-out-on-slow-links.md)
- [The clones of a tied tensor counted twice in the norm](clones-count-twice.md)
- [Congested links refuse banks](congested-links-refuse-banks.md)
- [An earlier committee's majority verified a receipt or an abort](earlier-committee-accepts-minority.md)
- [An eviction stranded a task that had yet to hand over](eviction-strands-a-task.md)
- [After an eviction, a refused submission became `late`](false-late-after-eviction.md)
- [Banks that only reported a metric drove the bound to its floor](idle-banks-lower-the-bound.md)
- [Keras variables with equal shapes were swapped](keras-variables-are-swapped.md)
- [A replacement under a lying leader lost the last rounds, or a confirmed order](last-rounds-at-replaced-member.md)
- [A saved refusal stopped verifying](leaver-signs-a-later-refusal.md)
- [Two local clusters can choose the same port](local-clusters-share-ports.md)
- [A bank that had lost its saved submission got `commitment_conflict`](lost-submission-conflicts.md)
- [Published models revealed single records](models-reveal-records.md)
- [One bank in 20 poisoned running statistics, and rare features were clipped](one-bank-poisons-running-statistics.md)
- [A repeated eviction left an aborted round without its announcement](open-aborted-round-lacks-announcement.md)
- [Open: one site can fork a committee of 3, 5 or 7](open-fork-of-odd-committee.md)
- [Open: a hacked coordinator can pad the others' state](open-hostile-raft-peer.md)
- [Open: a bank can wait 16 s for its answer after an eviction](open-late-answer-after-an-eviction.md)
- [Open: a lying leader can close early, leave banks out and stall](open-lying-leader-leaves-banks-out.md)
- [A proof does not show that training ran](open-no-proof-of-training.md)
- [Open: a lying leader can apply a refused order](open-refused-order-is-applied.md)
- [Open: a site can subtract the sums of an aborted round and the next](open-sum-of-aborted-round.md)
- [A round may not end if every site's link is too thin](open-thin-links-stall-a-round.md)
- [Unexplained observations](open-unexplained-observations.md)
- [Open: with few banks, a node that no bank reaches may raise no alarm](open-unreachable-node-with-few-banks.md)
- [Open: one key holder decides too much, or too little, about a mask](open-wrong-mask.md)
- [A hacked holder could spend an honest ingest node's budget](padding-spends-honest-budget.md)
- [A restored cluster repeated the warm-up, and so discarded the momentum](restore-repeats-the-warm-up.md)
- [Restored machine votes before its peers answer](restored-machine-votes-before-its-peers-answer.md)
- [With sizes, the sum of ten banks nearly was one update](sizes-expose-the-largest-of-ten-banks.md)
- [An unquoted comma made `set-sizes` sign a wrong size](sizes-with-unquoted-commas.md)
- [A module of an earlier round undid the later ones](stale-module-undoes-later-rounds.md)
- [`status` took the answer of an evicted or lagging coordinator](status-from-a-stale-coordinator.md)
- [With half of the coordinators lost, the survivors gave out no model](survivors-gave-out-no-model.md)
- [Timers run during outages](timers-run-during-outages.md)
- [Two diverged banks of ten set the running statistics](two-diverged-banks-set-the-statistics.md)
- [An upgrade cannot judge what a liar has logged before it](upgrade-trusts-the-log-of-a-liar.md)
- [A bank that only waited for upload memory paused the body window](waiting-bank-pauses-body-window.md)
- [A module that was widened after its load submitted the rounding error](widened-module-submits-rounding-error.md)
- [One bank with a wrong mean held the running mean far off](wrong-mean-holds-the-running-mean.md)

## Fixed

- [An abort waited for a missing signer](abort-waits-for-a-missing-signer.md)
- [An aborted round has no certificate yet](aborted-round-has-no-certificate-yet.md)
- [A round that an eviction aborted at its opening had no announcement](aborted-round-without-announcement.md)
- [One operator's aborts spent the banks' privacy budget](aborts-spend-the-privacy-budget.md)
- [PEFT adapters with trained biases were refused](adapter-with-trained-biases-refused.md)
- [An adapter with a name was refused, and a 16-bit client could be missed](adapters-and-16-bit-clients-unrecognized.md)
- [An added operator could not finish an eviction](added-operator-cannot-evict.md)
- [The age of an alarm froze when its node stopped](alarm-age-freezes.md)
- [`proofgate answer` waited for ever without `--model`](answer-waits-without-its-model.md)
- [Any coordinator could cancel the leader's folds](any-coordinator-cancels-folds.md)
- [An applied `configure` was reported as refused](applied-order-reported-as-refused.md)
- [`approve --export` refused a restore with a reader of one task](approve-refuses-a-limited-reader.md)
- [`approve --export` refused a restore of the same state](approve-refuses-an-equal-restore.md)
- [The alert on the archive resolved when the follower died](archive-alert-ends-with-the-follower.md)
- [The archive could use neither a bucket with Object Lock nor the container image](archive-fails-with-object-lock-or-in-the-image.md)
- [`archive` exited with 0 without a task that its own orders had created](archive-omits-a-new-task.md)
- [Attachments timed out on a slow link](attachments-time-out-on-a-slow-link.md)
- [Every audit failed from the 99th round after a replacement in a paused cluster](audit-fails-long-after-a-replacement.md)
- [A backup could not reach a task whose first members had left](backup-misses-a-task-after-replacements.md)
- [One bank held every round open for 10 minutes](bank-fakes-upload-backlog.md)
- [A running bank ignored a changed policy](bank-keeps-a-removed-permission.md)
- [A restart made drifted base statistics the originals of a second task](base-statistics-lost-for-a-second-task.md)
- [Behind a congested link, a node dropped every upload as too slow](block-timeout-drops-every-upload.md)
- [Bodies fill the disk of the log](bodies-fill-the-disk-of-the-log.md)
- [Holders on full links ejected healthy nodes, and admitted far too much](busy-holders-eject-healthy-nodes.md)
- [`propose`, `approve`, `pending` and `keys` timed out on slow links, and installed no renewal](calls-to-all-coordinators-differ.md)
- [A cancelled replacement and an eviction stopped the cluster for good](cancelled-replacement-stops-the-cluster.md)
- [Cancelled uploads kept running outside their bank's limits](cancelled-uploads-keep-running.md)
- [`--set flag=False` was true in Python](capitalized-false-is-true.md)
- [XGBoost scored a categorical feature by its codes](categorical-feature-is-scored-by-its-codes.md)
- [A certificate without a pinned key could read the cluster, stop its rounds or lead it](certificate-alone-reads-and-stalls.md)
- [A page of certificates could exceed its size limit](certificate-page-exceeds-its-limit.md)
- [Checker excuses faults of the service](checker-excuses-faults-of-the-service.md)
- [A model was listed beside its predecessor's metric](checkpoint-shows-its-predecessors-metric.md)
- [The index of a checkpoint's variant was refused](checkpoint-variant-refused.md)
- [A clock that passed the expiry of the authority cut a node off until its restart](clock-jump-removes-the-authority.md)
- [Two processes shared an identity unnoticed](cloned-node-raises-no-alarm.md)
- [`coordinate_bound` or `scale` left a tenth of an update that was inside both bounds](coarse-steps-shrink-updates.md)
- [Exact counts were wrong for Arrow nulls, float32 and long ids](columns-change-on-their-way-to-numpy.md)
- [`model get` and `submit` ignored the `bank.toml` that `doctor` approved](command-line-ignores-bank-toml.md)
- [The compact step separated equal tensors](compact-step-separates-equal-tensors.md)
- [The default step withheld the coefficient of a raw feature](compact-step-withholds-a-small-weight.md)
- [Two queries at once opened a round without a query](concurrent-queries-open-an-empty-round.md)
- [A concurrent submit hides the receipt](concurrent-submit-hides-receipt.md)
- [`configure` changed the optimizer or the rules without saying so](configure-changed-the-rules-silently.md)
- [A write that the store had refused with 409 counted as archived](conflict-counts-as-archived.md)
- [Congestion moves uploads endlessly](congestion-moves-uploads-endlessly.md)
- [Open connections outlived the removal of their authority](connections-outlive-their-authority.md)
- [A rare feature lost its variance after many batches](constant-input-not-recognized.md)
- [A coordinator downloaded the frozen tensors in almost every round](coordinators-download-frozen-tensors.md)
- [Copy at the same site](copy-at-the-same-site.md)
- [A copy in the compact step erased a remainder](copy-erases-a-remainder.md)
- [Corrupt copies counted as stored, so single faults in turn lost a published model](corrupt-copies-count-as-stored.md)
- [`proofgate answer` dropped rows of a CSV file](csv-rows-are-dropped.md)
- [A cut leader with a failing disk keeps leading](cut-leader-with-a-failing-disk.md)
- [Cut link between followers](cut-link-between-followers.md)
- [A cut-off or evicted coordinator held banks' polls for 30 s](cut-off-coordinator-holds-polls.md)
- [Python aborted at its exit while a daemon thread was in `submit`](daemon-thread-aborts-the-exit.md)
- [A salvage lost audit bundles although each entry was intact in some log](damaged-logs-lose-audit-bundles.md)
- [A replacement completed with a newcomer that had died](dead-newcomer-takes-a-seat.md)
- [One dead upload raised `round_stalled`](dead-upload-raises-an-alarm.md)
- [Deadline seen too late](deadline-seen-too-late.md)
- [A coordinator whose data directory was deleted kept voting](deleted-log-takes-writes.md)
- [An empty object such as `certificates/` made an archive unreadable](directory-marker-stops-the-archive.md)
- [The log listed a dismissed abort as successful after a later one](dismissed-abort-loses-its-error.md)
- [`doctor` failed for a bank that reaches only coordinators](doctor-false-error-for-ingest-nodes.md)
- [A download delayed an archived revocation](download-delays-archived-orders.md)
- [Health was `healthy` while a drained coordinator was down](drained-coordinator-down-is-healthy.md)
- [Drained coordinators verified nothing, and rounds stalled](drained-coordinators-verify-nothing.md)
- [Rounds stalled beside drained coordinators that could have stored the bodies](drains-stall-after-a-revocation.md)
- [`configure --dry-run` approved values that `configure` refuses](dry-run-checks-nothing.md)
- [`audit fetch` of 0.3 failed with a decoding error](earlier-auditor-got-a-decoding-error.md)
- [Elections never back off](elections-never-back-off.md)
- [A bank that was enrolled in `queries` read the evaluations of a private task](enrolled-bank-reads-earlier-evaluations.md)
- [An erased body was reported as corrupt](erased-body-reported-as-corrupt.md)
- [A damaged model file put control sequences on the terminal](error-prints-control-sequences.md)
- [`report_metrics` was refused as a repeated update](evaluating-bank-refused-as-repeat.md)
- [An evaluation showed a private task to all banks](evaluation-discloses-a-private-task.md)
- [An eviction applied a lowered retention early](eviction-applies-pending-retention.md)
- [An eviction counted empty disks as witnesses, and dropped a confirmed order](eviction-counts-empty-disks.md)
- [An eviction ended a sealed round with `data_lost`](eviction-denies-a-seal.md)
- [An eviction erased refusals from the history](eviction-erases-refusals-from-history.md)
- [After an eviction, a bank resent the update of a sealed round](eviction-hides-a-seal.md)
- [An eviction took a time that was cubic in the number of tasks](eviction-is-cubic-in-tasks.md)
- [An eviction named a coordinator that its own site had replaced](eviction-names-a-replaced-coordinator.md)
- [An eviction undid the revocations and the pause of release 0.1](eviction-undid-what-0-1-had-set.md)
- [An eviction waited 20 s per task for a member with an empty disk](eviction-waits-for-an-empty-member.md)
- [Excluded complex and 8-bit float tensors failed in Python](excluded-dtypes-refused.md)
- [A model that expired during its download ended the bank's loop](expired-download-ends-loop.md)
- [`client_certificate_expiring` named a bank that had renewed](expiry-alarm-outlasts-a-renewal.md)
- [The export failed, or omitted proofs, after a setting had changed](export-failed-after-changed-settings.md)
- [An export hid the lost rounds of a task, and reported pruned ones](export-hides-lost-rounds-of-a-task.md)
- [An export from survivors lacked a revocation that the order records had](export-ignores-order-record.md)
- [An export kept a replaced initial model, and failed its verification](export-keeps-replaced-initial-model.md)
- [An export omitted a model that an operator had loaded](export-omitted-loaded-models.md)
- [A repeated export said nothing of the rounds that it had missed](export-skips-expired-rounds.md)
- [Without a majority, an export omitted the further tasks](export-without-majority-omits-tasks.md)
- [A bank that reached no ingest node tried one coordinator in time](fallback-upload-tries-one-coordinator.md)
- [`disk_replaced` for every new coordinator, and `unreachable_from_banks` for a dead node](false-alarms-for-new-and-dead-nodes.md)
- [Faults that no test injected](faults-that-no-test-injected.md)
- [Coordinators that lacked open files left honest banks out](file-limit-refuses-banks.md)
- [One site could reopen a finished task](finished-task-is-reopened.md)
- [A `FlaxLayer` published a negative variance](flax-layer-publishes-negative-variance.md)
- [Running statistics in a list of Flax leaves were trained](flax-statistics-become-weights.md)
- [A quantile of float32 amounts of 0.01 was 0](float32-cent-counts-as-zero.md)
- [The scale of a Keras float8 layer was published as 0](float8-scale-is-published-as-zero.md)
- [Flower's `LocalDpMod` ended `run_client`](flower-local-noise-ends-client.md)
- [One exception ended a Flower client with a local tensor](flower-loop-ends-on-first-exception.md)
- [A Flower app with `secaggplus_mod` skipped every round](flower-mods-skip-every-round.md)
- [A fold outlasts its round](fold-outlasts-its-round.md)
- [A coordinator could sign receipts for a fold that it was deleting](fold-synced-during-its-deletion.md)
- [Folds fail while bodies exist](folds-fail-while-bodies-exist.md)
- [Folds forgotten at restart](folds-forgotten-at-restart.md)
- [A follower exited if its store was down at its start](follower-exits-at-its-start.md)
- [A running follower lost most rounds of a fast task](follower-loses-rounds.md)
- [A coordinator started on another cluster's data](foreign-restart-file.md)
- [A bank's fourth concurrent upload was not awaited](fourth-upload-of-a-bank-is-not-awaited.md)
- [A partly equal base was downloaded again and again](frozen-tensors-downloaded-again.md)
- [A disk that was full for a moment ended the bank's loop](full-disk-ends-loop.md)
- [A leader of five resigned although the others could elect nobody](futile-resignation-in-a-grown-committee.md)
- [A grant for some tasks showed their names to every bank](grant-discloses-task-name.md)
- [The history had gaps, and ended early](history-gaps.md)
- [Every honest bank was refused as stale after a temporary shift of the data](honest-banks-were-refused-as-stale.md)
- [A hung disk accumulates writes](hung-disk-accumulates-writes.md)
- [A holder with hung reads got the timeout of a thin link](hung-holder-gets-the-thin-link-timeout.md)
- [A hung disk of one ingest node paused the body window](hung-ingest-disk-pauses-body-window.md)
- [Hung ingest disks get banks refused](hung-ingest-disks-refuse-banks.md)
- [Hung leader disk](hung-leader-disk.md)
- [Idle tasks saturated the leader](idle-tasks-saturate-the-leader.md)
- [A running minimum that started at infinity was silently frozen](infinite-buffer-is-frozen.md)
- [An infinite feature got the score of the missing values](infinite-feature-scores-as-missing.md)
- [After an eviction, running ingest nodes missed revocations](ingest-nodes-miss-revocations.md)
- [`identity install` copied a private key into a public file](install-exposes-a-private-key.md)
- [`setup install` silently skipped the format](install-skips-the-format.md)
- [An intact file stayed set aside after a wrong read](intact-file-stays-set-aside.md)
- [An intermediate authority expired unannounced](intermediate-expires-unannounced.md)
- [An interrupted export made the previous one invalid](interrupted-export-damaged-the-previous.md)
- [`keep_statistics` survived `operator load-model` on three paths](kept-statistics-outlast-a-replacement.md)
- [A frozen Keras variable became a running statistic](keras-frozen-variable-is-averaged.md)
- [Keras kept an old `Normalization` layer after `load_into`](keras-normalization-stays-stale.md)
- [`skip` paired the wrong layers of a Keras model](keras-skip-pairs-wrong-layers.md)
- [A Keras variable that is neither trained nor a statistic kept its initial value](keras-state-keeps-initial-value.md)
- [Proofs above S3's limit for one request stopped all archiving](large-proofs-stop-the-archive.md)
- [`submit` sent the adapter that was loaded last](last-loaded-adapter-is-submitted.md)
- [A late leader took healthy nodes for silent, and resigned repeatedly](late-leader-blames-healthy-nodes.md)
- [A late leader took the other nodes for silent](late-leader-blames-the-others.md)
- [`late` became `absent` once its recorders lost their disks](late-outcome-lost-with-its-recorders.md)
- [After a lost submission, a bank was told `late` for an update in the model, and sent it again](late-repetition-hides-receipt.md)
- [Seven leads on what one client can do to a node](leads-on-guards.md)
- [A running leaver counted as down](leaver-counts-as-down.md)
- [A local Keras table was taken for the shared one](local-keras-table-is-swapped.md)
- [One lost model left an export without any model, and raised no alarm](lost-blob-empties-export.md)
- [A silent member delayed its own replacement by one timeout per lost blob](lost-blobs-delay-a-join.md)
- [A task's lost signer record was created again, empty](lost-task-record-is-recreated.md)
- [A low `max_records` revealed the largest bank's sums](low-max-records-reveals-a-bank.md)
- [Commands of the manual failed after a restore](manual-fails-after-a-restore.md)
- [Masked updates outlived their round after a disk fault](masked-updates-outlive-a-disk-fault.md)
- [Nodes allowed their bodies more memory than they had](memory-limits-are-misread.md)
- [A metric that is no number ended the guide's loop](metric-raises-type-error.md)
- [Metrics differed from their definitions](metrics-differed-from-their-definitions.md)
- [One node's mismatch kept an upload from resuming](mismatch-disables-resumption.md)
- [A retained proof that every node had misread once was deleted](misread-proof-is-deleted.md)
- [`load_into` accepted a module that lacked frozen layers](missing-frozen-layer-is-ignored.md)
- [A `skip` that matched nothing was ignored](misspelt-skip-is-ignored.md)
- [A mistyped move stopped all rounds, and its correction was refused](mistyped-move-stops-the-cluster.md)
- [Tensors of a module were left out of the model, or got the wrong role](module-state-is-left-out.md)
- [Idle connections to the monitoring port used up a node's files](monitor-connections-use-all-files.md)
- [A bank with the recalibrated base of a new adapter was refused](new-base-statistics-are-refused.md)
- [A column that all banks began to fill ruined the model](new-column-ruins-the-model.md)
- [A member with a new disk admitted an evicted coordinator](new-disk-admits-an-evicted-coordinator.md)
- [A new leader listed nodes as down, and an outage was charged to a bank](new-leader-lists-nodes-as-down.md)
- [A coordinator with an old or empty data directory and a full disk exited at each start](new-log-on-a-full-disk.md)
- [A bank that started at an evicted coordinator stayed there](new-session-at-evicted-coordinator.md)
- [No round was published after an eviction that completed a change of the committee](newcomer-keeps-a-dropped-announcement.md)
- [A newcomer refused the state of an eviction, and accused the honest leader](newcomer-refuses-the-state-of-an-eviction.md)
- [A bank's next training returned the previous model](next-training-returns-the-previous-model.md)
- [A coordinator that started without a majority never raised `no_leader`](no-alarm-after-a-start-without-majority.md)
- [No successor with one member down](no-successor-with-one-member-down.md)
- [The noise came from a generator that OpenDP calls non-secure](noise-from-an-unsupported-generator.md)
- [Results with noise lacked an interval, or missed it too often](noisy-intervals-miss.md)
- [A request for an expired blob timed out while a node was down](not-found-was-never-final.md)
- [A module that got an old checkpoint after `load_into` undid the later rounds](old-checkpoint-after-a-load.md)
- [A renewal of a removed authority blocked later ones](old-renewal-blocks-new-authority.md)
- [A volume that had missed an eviction was not read, even as the only copy](old-volume-was-not-read.md)
- [An older export of a task passed as part of a newer one](older-task-export-verifies.md)
- [One bank's three headers counted as a shared outage](one-bank-counts-as-three.md)
- [One bank with 30% of the weight set the running statistics](one-heavy-bank-sets-the-statistics.md)
- [One task without its latest model blocked the restore of every task](one-task-blocks-the-restore.md)
- [Overdue folds made banks upload again, which kept the folds overdue](open-overdue-folds-cause-uploads.md)
- [New seeds that fail the simulations of signers](open-simulation-seeds.md)
- [`operator log` omitted refusals, and showed a failed abort as done](operator-log-was-not-true.md)
- [Shifts in opposite directions cancelled their support](opposite-shifts-cancel-their-support.md)
- [The order records of many tasks filled every identity volume](order-records-fill-the-identity-volume.md)
- [An order from an outage of the store reached the archive only after the backlog of rounds](order-waits-for-the-backlog.md)
- [A slow `load-model` lost a part of its model, and stalled the cluster](ordered-model-collected-as-garbage.md)
- [`enroll`, `register`, `rotate-key` and `add-operator` accepted invalid certificates](orders-accept-invalid-certificates.md)
- [An outage of a shared link moves uploads](outage-of-a-shared-link-moves-uploads.md)
- [Commands, alarms and changes were shown for the wrong task](output-names-the-wrong-task.md)
- [`--output` replaced a symbolic link, and the mode of a file](output-replaces-a-link.md)
- [A pipelined append that overtook its predecessor looked like a lost log](overtaking-append-is-a-lost-log.md)
- [The page called a healthy node unreachable for an unknown task](page-calls-an-unknown-task-unreachable.md)
- [Partial bodies held the memory for good while spills failed](partial-bodies-hold-the-memory.md)
- [With cut links and a member down, no leader was elected](partial-links-elect-no-leader.md)
- [`participant_floor` defaulted to 2, for good](participant-floor-defaults-to-two.md)
- [Two impaired coordinators cost a bank its round](partition-and-thin-link-refuse-a-bank.md)
- [A replaced coordinator that missed its replacement never exited](paused-leaver-never-exits.md)
- [A power loss at a bank drops a saved receipt or refusal](power-loss-drops-saved-outcomes.md)
- [A Flower reply with a wrapper's prefix published a skipped table](prefixed-flower-reply-ignores-skip.md)
- [A private table was published through a tie or a view](private-table-is-published-through-a-view.md)
- [The child that parses proofs could trace or kill its coordinator](proof-child-shares-the-user.md)
- [Retained proofs were deleted before they were copied](proofs-deleted-before-their-copy.md)
- [The retained proofs of one task stopped the uploads of all](proofs-of-one-task-stop-all-uploads.md)
- [A syntax error on the `proxy` line printed the password](proxy-password-in-error.md)
- [Behind a proxy, an early outage can cost a slow bank its round](proxy-repeats-an-upload.md)
- [A quarter of the banks made the step 6.25 times as long](quarter-of-the-banks-sets-the-step-gain.md)
- [Another query spent the budget of a running training](query-spends-the-budget-of-a-training.md)
- [A query undid a later `configure`](query-undoes-a-later-setting.md)
- [Saturated CPUs repeated verdicts, claims and headers](queues-repeat-verdicts-claims-and-headers.md)
- [Raising `class_floor` made every export invalid](raised-class-floor-invalidates-exports.md)
- [The ranks of one bank ended each other's upload](ranks-preempt-each-others-upload.md)
- [A rare feature lost its variance if its owner skipped rounds](rare-feature-decays-without-its-owner.md)
- [A read error deleted a saved submission](read-error-deletes-submission.md)
- [One failed read discarded a body](read-error-discards-a-body.md)
- [A reader could download any model whose hash it knew](reader-downloads-any-model.md)
- [A reader lost a task that was restored separately](reader-loses-a-task-that-is-restored-later.md)
- [Readers of stored models each loaded a copy](readers-load-copies-of-models.md)
- [Two of four coordinators were "ready" after an eviction](ready-without-a-majority-of-seats.md)
- [Receipt before fold](receipt-before-fold.md)
- [An unwritable `--receipt` hid the acceptance](receipt-copy-hides-acceptance.md)
- [A bank with a receipt was told that its submission was refused](receipted-update-reported-as-refused.md)
- [Disks that had recovered raised `fast_clock`](recovered-disk-is-a-fast-clock.md)
- [A `revoked_bank` refusal became `late`, or an unknown outcome](refusal-changes-after-rotation.md)
- [A genuine refusal did not verify after a replacement](refusal-invalid-after-replacement.md)
- [A refused bank that reached one coordinator waited for an hour](refusal-needs-two-reachable-coordinators.md)
- [A refusal was never confirmed after coordinators were replaced](refusal-waits-for-replaced-coordinators.md)
- [Refused commitments padded the replicated state by 4.5 MiB per bank](refused-commitments-pad-state.md)
- [Refused orders filled the state](refused-orders-fill-the-state.md)
- [Release 0.3 misread version 3 of the rules](release-0-3-misread-version-3.md)
- [A renewed certificate stayed due](renewed-certificate-stays-due.md)
- [Repeated bytes raise the upload rate](repeated-bytes-raise-the-upload-rate.md)
- [`setup issue`, repeated after an error, pinned a withdrawn operator](repeated-issue-pins-a-withdrawn-operator.md)
- [A repeated restore kept values of the first](repeated-restore-keeps-old-values.md)
- [A repeated `proofgate submit` hid its receipt](repeated-submit-hides-receipt.md)
- [A repeated `proofgate submit` hid the refusal of its submission](repeated-submit-hides-refusal.md)
- [A replaced coordinator stayed suspended for good](replaced-coordinator-stays-suspended.md)
- [Replaced folds shared the link that had made them late](replaced-folds-share-a-link.md)
- [A restore finished a task whose last round was still open](restore-finishes-before-the-last-round.md)
- [`resume` could raise `round_stalled` in a healthy cluster](resume-raises-round-stalled.md)
- [In a committee grown to 5 or 7, `status` announced an election that could not succeed](status-ignores-the-reserved-vote.md)
- [Two cut links between sites stalled every round for minutes](two-cut-links-stall-the-folds.md)
- [One node could fill an adder's memory with ranges](unread-ranges-fill-an-adder.md)
- [A running bank kept the statistics of a replaced model](replaced-model-keeps-old-statistics.md)
- [After an upgrade from 0.1, one replacement made every snapshot invalid](replacement-after-upgrade-changed-its-site.md)
- [Replacements in quick succession lost the history](replacements-lose-the-history.md)
- [An upgrade added a wait to a round that had ended](replay-adds-a-wait.md)
- [A replay from a smaller committee was `malformed`](replay-refused-as-malformed.md)
- [A replayed tick counts as recent](replayed-tick-counts-as-recent.md)
- [Each resend of a late submission took 68 ms](resend-of-a-late-submission-is-slow.md)
- [An honest bank was refused after every operator's abort](resend-refused-after-unsealed-abort.md)
- [A resigned leader blocked the election that needed its vote](resigned-leader-blocks-the-election.md)
- [Faults of an eviction after several lost disks](restart-after-lost-disks.md)
- [A logged fold could count as abandoned](restart-deletes-a-logged-fold.md)
- [A bank that restarted just before the deadline was late if its first coordinators were silent](restart-just-before-the-deadline.md)
- [A restarted bank was not told that its receipt was void](restarted-bank-misses-an-abort.md)
- [A node that restarted at once made its banks upload from the start](restarted-node-discards-uploads.md)
- [A restore dropped a model that awaited the end of a round](restore-drops-ordered-model.md)
- [A restore dropped the readers of a site that had replaced its coordinator](restore-drops-readers.md)
- [A backup that ended before a known round verified](restore-ignores-a-known-round.md)
- [A restore of more than 113 steps could not be applied](restore-of-many-steps-is-rejected.md)
- [Banks sent their updates again in a restored cluster](restore-resends-updates.md)
- [The model of a restored finished task could not be read](restored-finished-task-is-unreadable.md)
- [Restored machine after peer restart](restored-machine-after-peer-restart.md)
- [A checkpoint of the open round was refused after a restart](resumed-checkpoint-is-refused.md)
- [Retained proofs take the reserve](retained-proofs-take-the-reserve.md)
- [Planned replacements lost retained proofs](retained-proofs-were-never-copied-again.md)
- [A long retention filled the links with heartbeats](retained-rounds-flood-the-heartbeats.md)
- [A returning coordinator could fill its own disk](returning-coordinator-fills-its-disk.md)
- [A revocation could be refused, and a rotation left the old key's submission](revocation-refused-or-incomplete.md)
- [A revoked bank that had ever submitted never got `revoked_bank`](revoked-bank-gets-no-reason.md)
- [A revoked bank got the next model through calls that were waiting](revoked-bank-reads-through-waiting-calls.md)
- [A key that was revoked during `submit` got no outcome](revoked-key-misses-its-receipt.md)
- [A revoked node counted as a fold's second site](revoked-node-as-second-site.md)
- [A revoked ingest node or verifier kept running](revoked-nodes-keep-running.md)
- [A bank that was revoked while it awaited the end of a round got no reason](revoked-while-awaiting-the-end.md)
- [`write_initial_model` dropped the roles of a `Model`](rewritten-model-loses-its-roles.md)
- [Some models could not be restored](rollback-failed-for-listed-rounds.md)
- [An approved rollback loaded a model that no round had certified](rollback-loads-any-model.md)
- [The round after a rollback lost the step gain](rollback-loses-the-step-gain.md)
- [An upgraded bank sent an update of release 0.1 or 0.2 again](rollback-resends-update-of-earlier-release.md)
- [After an eviction, `operator roster` said "from round 0"](roster-names-round-zero.md)
- [Round trip minimum outlives its path](round-trip-minimum-outlives-its-path.md)
- [A Flower client's skipped float16 array was published, negated](rounding-correction-changes-a-withheld-tensor.md)
- [`proofgate answer` counted a row of totals as a record](row-of-totals-is-counted.md)
- [A salvage hid the damage of an order record, and dropped a revocation](salvage-hides-a-damaged-order-record.md)
- [A salvage from a cut log lacked orders, and an unsigned export hid its omissions](salvage-hides-lost-orders.md)
- [The same weights with another metric were "another update"](same-weights-other-metrics.md)
- [`Model.save` changed a module that was loaded from its file](save-rewrites-a-mapped-file.md)
- [Loading a second module discarded the training of the first](second-module-discards-training.md)
- [The second of two simultaneous rollbacks discarded a published round](second-rollback-discarded-a-round.md)
- [A salvage could shorten the export in its output directory, or forget its gaps](second-salvage-loses-rounds-and-gaps.md)
- [An upload stays on a second slow path](second-slow-path.md)
- [A Flax bank with `skip` and a second dict could never submit](second-tree-blocks-submit.md)
- [The guide's training loop crashed a bank under FSDP2 or DDP](sharded-ranks-stop-at-different-steps.md)
- [Ranks under FSDP2 loaded each other's tensors](sharded-ranks-swap-tensors.md)
- [A head was trained on another task's backbone](shared-backbone-of-another-task.md)
- [A new leader did not await a shared outage](shared-outage-and-a-new-leader.md)
- [Short outages make slow banks repeat their uploads](short-outages-repeat-uploads.md)
- [A shorter checkpoint interval deleted most checkpoints](shorter-interval-deletes-checkpoints.md)
- [A signal handler that called the package panicked](signal-handler-panics.md)
- [A leader ignored a SIGTERM during an eviction](signal-lost-during-eviction.md)
- [`ca sign` wrote unusable certificates](signed-certificates-were-unusable.md)
- [Any bank got a signed refusal of another bank's accepted update](signed-refusal-for-another-bank.md)
- [Silent bank refused after one second](silent-bank-refused-after-one-second.md)
- [A silent coordinator hid the early end of a round for 17 s](silent-coordinator-hides-an-early-close.md)
- [Simulate passes failures of the product](simulate-passes-failures-of-the-product.md)
- [The simulator's proxies kept abandoned connection attempts](simulated-proxies-keep-abandoned-dials.md)
- [`set-sizes` signed the sizes of other banks](sizes-file-read-from-wrong-column.md)
- [`skip` was ignored for tensors that Transformers renames](skip-ignored-for-renamed-tensors.md)
- [A skipped tensor was published after a restore, or from a module that was frozen at its load](skip-is-forgotten-after-a-restore.md)
- [A `skip` was forgotten for the `Model` itself, and for a load from a `Reader`](skip-is-forgotten-for-copies.md)
- [`submit` applied the `skip` of another task](skip-of-another-task-is-applied.md)
- [A `skip` outlived a later load of its module](skip-outlives-a-later-load.md)
- [A skipped head was published beside a full load](skipped-head-beside-a-full-load.md)
- [A skipped head was published with the module around the loaded one](skipped-head-of-a-larger-module.md)
- [A tensor in `skip` was submitted](skipped-tensor-is-submitted.md)
- [Slow syncs made every coordinator accuse an honest leader of a fast clock](slow-commits-raise-fast-clock.md)
- [Slow commits restart the body window](slow-commits-restart-the-body-window.md)
- [A slow delivery of the model made honest banks late](slow-delivery-refuses-banks.md)
- [A slow disk at a needed follower stopped the round](slow-disk-of-needed-follower.md)
- [A slow process of a bank sent a second commitment](slow-process-commits-twice.md)
- [With six coordinators, a slow site stayed in the ring](slow-site-of-three-stays-in-the-ring.md)
- [Slow uploads held all upload memory, and an honest bank was refused](slow-uploads-hold-all-memory.md)
- [Small false statements of the live page](small-false-statements-of-the-page.md)
- [A forged snapshot made `ClusterState::apply` panic at every start](snapshot-makes-apply-panic.md)
- [After an eviction under 0.2 and the upgrade, no coordinator could join](snapshot-of-a-0-2-eviction-was-refused.md)
- [A snapshot on a full disk ends the coordinator](snapshot-on-a-full-disk.md)
- [Spills took the disk space that results needed](spills-take-the-space-of-results.md)
- [Stacked layers drew the same dropout masks in every round](stacked-layers-repeat-dropout-masks.md)
- [Banks waited 15 s in handshakes with a host that had restarted](stale-handshakes-outlast-the-recovery-window.md)
- [A stale proposal did something else than its approvers saw](stale-proposals.md)
- [Stalled handshakes delayed every bank's connection by 2 s or more](stalled-handshakes-delay-banks.md)
- [Starting node needs a majority](starting-node-needs-a-majority.md)
- [After two of four disks were lost, `status` promised an election](status-after-lost-disks.md)
- [Stuck follower counts as up](stuck-follower-counts-as-up.md)
- [Stuck node holds upload](stuck-node-holds-upload.md)
- [A signature on a successor outlived an eviction](successor-outlives-an-eviction.md)
- [`operator evict` printed "done" although another eviction had superseded it](superseded-eviction-reports-done.md)
- [Survivors had rounds that reached no archive, and an archive had rounds that it did not give out](survivors-withhold-rounds-from-an-archive.md)
- [The members of an eviction that cannot complete gave out no model](suspended-survivors-gave-out-nothing.md)
- [A suspension counted as proving time](suspension-counts-as-proving-time.md)
- [A suspended bank blamed a healthy coordinator](suspension-ends-loop.md)
- [A bank that trained only a further task lost the cluster](task-bank-keeps-founding-committee.md)
- [A bank's idle task processes evicted its upload](task-processes-evict-an-upload.md)
- [A restore mixed tasks from different times](tasks-restored-from-different-times.md)
- [A private table was published under another name](tied-table-is-published.md)
- [Commands crashed with a PKCS#11 module that runs a thread](token-module-is-unloaded.md)
- [A process never signed again after its token had closed the session](token-session-is-never-reopened.md)
- [A default `Trainer` was refused in every round after a rollback](trainer-repeats-its-update.md)
- [A Flower client's training score was certified as its evaluation](training-score-replaces-failed-evaluation.md)
- [A training that never had a sum pinned its banks](training-without-a-sum-pins-its-banks.md)
- [31 trainings used up the cluster's quota of attachments](trainings-exhaust-the-attachment-quota.md)
- [A checkpoint of Transformers could not be loaded into the class that wrote it](transformers-checkpoint-not-loadable.md)
- [A nested dict lost its excluded running statistics](tree-loses-excluded-statistics.md)
- [A nested dict never got the published statistics, or lost its counters in every round](tree-never-loads-statistics.md)
- [Trees gave one score for all records under a decimal comma](trees-depend-on-the-locale.md)
- [Two groups of honest banks missed their plain mean](two-groups-cancel-their-support.md)
- [Two honest banks of ten passed for a wrong unit](two-honest-banks-pass-for-a-wrong-unit.md)
- [Two one-way faults at the leader stopped all rounds](two-majorities-at-the-leader.md)
- [A hacked coordinator could fill the others' memory and disks with log entries](unbounded-raft-log.md)
- [An undecided body is never uploaded again](undecided-body-is-never-uploaded-again.md)
- [One plan could block a coordinator's receipts until it restarted](unlimited-hedge-delay-blocks-receipts.md)
- [A module that was never loaded got a receipt in round 1](unloaded-module-in-round-1.md)
- [Folds that no majority stored filled the other disks](unlogged-folds-fill-the-disk.md)
- [Unreachable leader keeps leading](unreachable-leader-keeps-leading.md)
- [Unread uploads took gigabytes outside `upload_memory_mib`](unread-upload-fills-memory.md)
- [One unreadable body of an ended round kept its node from taking uploads](unreadable-body-drains-its-node.md)
- [Nodes whose disks failed only reads kept taking bodies](unreadable-disks-stay-in-the-ring.md)
- [A round never ended if its holders sent heartbeats but served nothing](unreadable-holders-hold-a-round.md)
- [An ingest certificate alone paused the body window](unregistered-node-pauses-body-window.md)
- [An export passed without its signature](unsigned-export-passes.md)
- [Unusable verifiers](unusable-verifiers.md)
- [A coordinator that could not use its order record counted as a signer](unwritable-order-record-counts-as-signer.md)
- [An ingest node that was upgraded before the leader denied every bank](upgraded-ingest-node-denies-banks.md)
- [Upload stays on a black hole](upload-stays-on-a-black-hole.md)
- [Without a report, a variance could fall to 1/256 in any round](variance-ratio-stays-in-warm-up.md)
- [Unclipped variances were up to 47% above the mean](varying-input-taken-for-constant.md)
- [`sum_vectors` failed under an approval threshold above 1](vectors-cannot-be-proposed.md)
- [Verdict quorum above majority](verdict-quorum-above-majority.md)
- [`verify-export` passed altered exports, and rejected an intact one](verify-export-passed-altered-files.md)
- [`model get --wait --task` ended in an outage](wait-for-promotion-ends-in-outage.md)
- [A round that waited for a slow verifier did not name it](wait-names-no-verifier.md)
- [Past rounds showed waits that had not happened](waits-of-a-paused-or-restarted-coordinator.md)
- [A replaced coordinator with an empty data directory never exited](wiped-leaver-never-exits.md)
- [A `class_floor` above the signed one took receipts and never sealed](wrong-class-floor-voids-receipts.md)
- [One bank in cents ruined the model if banks differed in any feature](wrong-unit-with-unequal-banks.md)
