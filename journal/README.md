# Journal

One entry per design decision: the problem, the options that were tried, their figures and the failures. The figures are those of
their time; [docs/](../docs) has the current ones.

[The list of bugs](bugs/README.md) links one file per bug: who found it, how it showed, its cause, the fix or the failed attempts, its test and its cost.

| Entry | Question |
|---|---|
| [proof-system.md](proof-system.md) | Which proof bounds an update and links it to the masked sum |
| [proof-speed.md](proof-speed.md) | What each optimization of the prover and the verifier gained |
| [lookup-argument.md](lookup-argument.md) | How to verify fewer points per proof, and what the prover pays for it |
| [lookup-review.md](lookup-review.md) | What a model review of the lookup argument found |
| [segments-review.md](segments-review.md) | What a model review of segments, weights and the faster prover found |
| [prover-speed.md](prover-speed.md) | What made the lookup prover faster without changing a byte of the proof |
| [vector-arithmetic.md](vector-arithmetic.md) | What vectorizing points and masks gained, and what did not make a body cheaper to move |
| [row-width.md](row-width.md) | How wide the rows should be for small batches, and what masks cost |
| [large-models.md](large-models.md) | What it took to run 2^26 parameters and 4 GiB of frozen tensors |
| [masking-modulus.md](masking-modulus.md) | How few bits a masked coordinate needs |
| [proof-review-protocol.md](proof-review-protocol.md) | What a model's review of the proof crate found |
| [segments.md](segments.md) | How to prove the parts of an update under separate bounds |
| [peer-benchmarks.md](peer-benchmarks.md) | How each other proof system was configured and measured |
| [flower-comparison.md](flower-comparison.md) | How Flower was set up, for the same job |
| [quantization.md](quantization.md) | How to round without bias and stay within exact bounds |
| [training-experiment.md](training-experiment.md) | Which bound to train with, and how Python passes tensors |
| [adaptive-bound.md](adaptive-bound.md) | How the L2 bound follows the norms that banks report |
| [weight-classes.md](weight-classes.md) | How to weight banks by size when the weights depend on who is accepted |
| [step-gain.md](step-gain.md) | How to train fast with weights, without a lower class floor |
| [statistics-encoding.md](statistics-encoding.md) | How to average running statistics under a bound |
| [training-rules.md](training-rules.md) | How to protect the statistics and the bounds, when momentum helps, and how rules get a version |
| [upload-bits.md](upload-bits.md) | How few bits the updates of a large roster need |
| [model-files.md](model-files.md) | What a model file must record to load into each framework |
| [replicated-state.md](replicated-state.md) | What goes through the log, and what stays outside it |
| [version-1-state.md](version-1-state.md) | How the log of release 0.1 keeps its meaning |
| [command-evidence.md](command-evidence.md) | What each command must carry so that no coordinator can forge it |
| [signer.md](signer.md) | What a coordinator must remember so that a lying leader gets nothing signed twice |
| [membership-changes.md](membership-changes.md) | How to change voters and committees without losing fault tolerance |
| [eviction.md](eviction.md) | How to remove a coordinator that may be the leader |
| [eviction-restart.md](eviction-restart.md) | How an eviction takes nothing that the evicted coordinator has shaped |
| [eviction-review.md](eviction-review.md) | What a site could still do around its eviction, and after it |
| [eviction-recheck.md](eviction-recheck.md) | A coordinator that is no member, repeated orders, and a certificate that only a replaced member holds |
| [closing.md](closing.md) | What a round waits for after its deadline |
| [folds.md](folds.md) | How accepted updates become a durable sum before the deadline |
| [finalization.md](finalization.md) | How few round trips lie between the last decision and the banks' model |
| [transport.md](transport.md) | How to serve thousands of connections and uploads in bounded memory |
| [wire-format.md](wire-format.md) | How to encode messages and the log so that nodes upgrade one at a time |
| [uploads.md](uploads.md) | How to stream, copy and resume bodies |
| [model-delivery.md](model-delivery.md) | How 3,000 banks get the next model |
| [streamed-delivery.md](streamed-delivery.md) | How to get the result to distant banks without a round trip |
| [delivery-pacing.md](delivery-pacing.md) | Why delivery lost a third of its packets, and how a node limits its rate |
| [compact-step.md](compact-step.md) | How few bits the model's step needs, and which coordinates share a scale |
| [bank-answers.md](bank-answers.md) | Which answers a bank may believe, and when its outcome is unknown |
| [certificates.md](certificates.md) | How to read certificate files as users save them, and what expiry means |
| [operations.md](operations.md) | What testing as an operator found |
| [round-history.md](round-history.md) | Where to keep the outcomes and times that operators ask for, and what the page got wrong |
| [installing.md](installing.md) | What a bank must install, and how far macOS and the containers were tested |
| [baseline.md](baseline.md) | The first working version, against which speed is measured |
| [service-speed.md](service-speed.md) | What limits the burst and the accepted updates per second |
| [receipt-latency.md](receipt-latency.md) | Which steps of a receipt can be merged, and what made its tail |
| [overload.md](overload.md) | Why 10,000 updates a second collapsed the service, and what limits it now |
| [batches.md](batches.md) | How submissions are decided in batches at their holders, and what that did not gain |
| [real-round-runs.md](real-round-runs.md) | What the real round takes with batches on separate machines, against release 0.2 and the floor |
| [release-figures.md](release-figures.md) | What release 0.1 measured on one machine, against its targets |
| [service-cost.md](service-cost.md) | What an update costs the service, and how evidence slowed small ones |
| [batch-figures.md](batch-figures.md) | What batched decisions gained and cost on one machine, against release 0.2 and the targets |
| [simulator.md](simulator.md) | How to run thousands of banks without measuring the simulator |
| [simulated-links.md](simulated-links.md) | How to shape a bank's link without privileges, and what the floor measures |
| [simulated-outages.md](simulated-outages.md) | How to pause, restart and cut off one bank of many, and what random rounds with such outages found |
| [history-checker.md](history-checker.md) | How to check the promises without the service's code |
| [deterministic-simulation.md](deterministic-simulation.md) | What seeded simulation and fuzzing found in the round logic |
| [fault-testing.md](fault-testing.md) | How to crash real processes at each step |
| [random-faults.md](random-faults.md) | What random faults, unusual workloads and two cores found |
| [full-size.md](full-size.md) | What limits 3,000 banks with 2,000,000 parameters |
| [wide-area-runs.md](wide-area-runs.md) | What the real round takes on separate machines, against release 0.1 and the targets |
| [machine-faults.md](machine-faults.md) | What faults on separate machines cost |
| [promise-check.md](promise-check.md) | What an independent check of the promises found |
| [promise-recheck.md](promise-recheck.md) | What an independent check of attached bodies and hedging found |
| [promise-check-wide-area.md](promise-check-wide-area.md) | What an independent check on slow links and with lost sites found |
| [promise-check-membership.md](promise-check-membership.md) | What an independent check with changes of members, a lying site and power loss found |
| [diagnostics.md](diagnostics.md) | How every refusal gets signatures, which file systems a bank accepts, and how `doctor` measures |
| [bank-networks.md](bank-networks.md) | How an upload survives outages, and how long a round waits for a silent bank |
| [slow-nodes.md](slow-nodes.md) | How slow holders and leaders are found, and why a slow leader resigns |
| [idle-cluster.md](idle-cluster.md) | What an idle cluster and a small update cost in wake-ups, and the interval between log entries |
| [retention.md](retention.md) | How aborted rounds stopped expiring models, and how checkpoints are chosen without a clock |
| [model-replacement.md](model-replacement.md) | How a rollback becomes a certified link of the chain |
| [code-structure.md](code-structure.md) | How the import cycles were removed, and why the rules of version 1 stay in the service |
| [site-review.md](site-review.md) | What an independent review of the defenses against one hacked site found |
| [test-review.md](test-review.md) | Whether the tests that replaced those of 0.1 are as strict |
| [mutants.md](mutants.md) | Which checks of the core and the client could be removed unnoticed |
| [user-check.md](user-check.md) | What an operator's and an ML team's use of the fixes found |
| [verification-cost.md](verification-cost.md) | How verifiers are paced, and why a batch's fixed cost stayed |
| [large-rosters.md](large-rosters.md) | What a coordinator needs for 30,000 banks |
| [tensor-storage.md](tensor-storage.md) | How the Python package treats offloaded, quantized, sharded and 16-bit weights |
| [near-saturation.md](near-saturation.md) | Why eight machines collapsed with a third of their CPU idle, and what made a body cheaper |
| [replicated-sums.md](replicated-sums.md) | What a commitment to the masked rows would cost, if sums replaced the copies |
| [changed-fault-tests.md](changed-fault-tests.md) | Whether the fault tests that changed since 0.3 are as strict, and whether the arguments about a hacked site hold |
| [statistics-levels.md](statistics-levels.md) | How running statistics follow honest banks, and omit one that is far from the others |
| [cost-of-the-fixes.md](cost-of-the-fixes.md) | What the fixes since 0.3 cost in latency |
| [flaky-tests.md](flaky-tests.md) | Which load reproduced rare test failures, and the bugs among their causes |
| [flow-control.md](flow-control.md) | Why the service collapsed under overload, how that is simulated, and how a node admits uploads |
| [body-leases.md](body-leases.md) | How long a round waits for a missing body |
| [raft-timers.md](raft-timers.md) | How Raft's timeouts follow measurements |
| [simulated-disks-and-close-time.md](simulated-disks-and-close-time.md) | How the simulator limits disks, and measures the service's share of the turnaround |
| [step-code.md](step-code.md) | How the sum is coded for its download |
| [weight-headroom.md](weight-headroom.md) | How sizes fit the modulus with 30,000 banks |
| [bank-latency.md](bank-latency.md) | Where a bank's time goes from `submit` to the first byte |
| [declared-roles.md](declared-roles.md) | Why the operator declares what a tensor is |
| [roles-and-approvals.md](roles-and-approvals.md) | How no single key or site can change whom the cluster trusts |
| [keys-in-tokens.md](keys-in-tokens.md) | How keys stay in a PKCS#11 token |
| [salvage.md](salvage.md) | How to read old and damaged directories offline |
| [deployment.md](deployment.md) | How the alert rules, the dashboard and the chart are checked |
| [tasks.md](tasks.md) | How one cluster trains several models |
| [one-chain-of-orders.md](one-chain-of-orders.md) | How 256 tasks share one record, one verification and one view |
| [review-of-the-durability-fixes.md](review-of-the-durability-fixes.md) | What a model review of the salvage, the signer and the prover found |
| [checked-folds.md](checked-folds.md) | Why a receipt depends on no body and on no single site |
| [pipelined-folds.md](pipelined-folds.md) | How folds overlap, and how they are paced |
| [resumable-upload.md](resumable-upload.md) | Why one call carries a body, and when it moves |
| [failure-detector.md](failure-detector.md) | What tells a slow node from a busy one |
| [cheap-banks.md](cheap-banks.md) | How simulated banks leave the cores to the service |
| [batches-and-masks.md](batches-and-masks.md) | What made masks cheaper, and how batches are paced |
| [bad-day-runs.md](bad-day-runs.md) | What the real round takes on eight machines with a site lost, and where its receipts wait |
| [year-of-rounds.md](year-of-rounds.md) | Why audits and snapshots no longer grow with the chain of certificates |
| [promotion.md](promotion.md) | How a model is approved for production, and what a reader verifies |
| [archive.md](archive.md) | How every round is kept, and restored under the same authority |
| [bodies-in-memory.md](bodies-in-memory.md) | How bodies stay off the disk, and what an upload costs |
| [small-body-overload.md](small-body-overload.md) | What thousands of small updates do to saturated cores |
| [unequal-nodes.md](unequal-nodes.md) | How uploads move to nodes with capacity, and why sites form pairs |
| [balanced-delivery.md](balanced-delivery.md) | Which machine limits the delivery of the next model |
| [coordinator-cpu.md](coordinator-cpu.md) | What masks, threads and log entries cost a coordinator |
| [closing-writes.md](closing-writes.md) | Which writes a certificate waits for |
| [scale-runs.md](scale-runs.md) | What 12,000 banks and 20,000,000 parameters take on machines |
| [queries.md](queries.md) | How a query is a round, and why its noise hides a record |
| [trees.md](trees.md) | How trees are trained on queries, and what their noise costs |
| [cpu-overload.md](cpu-overload.md) | Why saturated CPUs refused honest banks, and what the round waits for now |
| [passes-over-bodies.md](passes-over-bodies.md) | What projections, folds and hedged claims cost, and why folds keep their pace |
| [wake-ups.md](wake-ups.md) | Which threads spend the real round's CPU, and what fewer wake-ups gain |
| [where-the-time-goes.md](where-the-time-goes.md) | How far each phase of the real round is from its limit, and what stands in the way |
| [review-of-trees-and-signers.md](review-of-trees-and-signers.md) | What a review of trees, evictions and five arguments found |
| [release-check.md](release-check.md) | What the testers' cases, an upgrade from 0.4 and the guides showed on release 0.5 |
| [promise-check-tasks.md](promise-check-tasks.md) | What an independent check with several tasks, overload and faults found |
| [promise-check-limits.md](promise-check-limits.md) | What four testers found after the work on the limits |
| [late-folds.md](late-folds.md) | What a late fold may cause, so that it adds no load |
| [short-links.md](short-links.md) | How admission, copies and folds keep short links busy |
| [repeated-work.md](repeated-work.md) | When verdicts, claims and headers are repeated, and whom a late leader may judge |
| [service-waits.md](service-waits.md) | Which time counts against a bank while the service keeps it waiting |
| [held-rounds.md](held-rounds.md) | How coordinators keep the rounds that a follower has yet to copy |
| [what-leaves-a-bank.md](what-leaves-a-bank.md) | How one check decides which tensors a bank sends |
| [query-orders.md](query-orders.md) | How one order asks a query and names its round |
