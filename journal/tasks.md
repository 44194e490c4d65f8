# Several tasks in one cluster

A task is a sequence of rounds with its own model, settings, schedule and subset of the banks. The replicated state and the nodes have the structure for several. No client or command creates
one yet, and **no test has run a second task**.

## The problem

Every part of the service assumed one round in progress. `round: u64` stood in 241 declarations of 105 files, and seven places kept "the value of the latest round", each in its own way: the proof queue,
the batches, the verifier's pool, the memory budget, two timeouts and an alarm. With two tasks, each of them would have dropped the work of the task with the lower round number. The data path is about to be rewritten
for flow control, and would have been rewritten again for tasks.

## Options

None was measured: they differ in structure, and not in the work per update.

| Option | For | Against |
|---|---|---|
| A `RoundId` everywhere | One mechanism | About 240 declarations and most tests change, although the state machine, the signer and the audit only ever look at one task. Rounds are indexes there: `certificates[n - 1]` |
| A scope everywhere: a request header names the task, and each task has its own components | Almost no declaration changes, and one task cannot block another's loop | Each task has its own upload queue, proof queue, polls and heartbeats. Admission in order of arrival, one failure detector and the isolation of a crashing proof all need one view of the node |
| **A `RoundId` on the data path, and a scope on the coordinators** | Shared resources see all tasks; the safety core stays as it is | Two mechanisms, with a check of the task where they meet |

The second was the first choice. It was given up on reading the verifier: a lease that is verified alone must pause the proofs of every task, or one task's crashing proof gets another task's honest bank
refused as `unverifiable`.

## What is built

- `TaskId` is the `cluster_id` in a round's statements, so no signed encoding changes, and no signature or proof of one task is valid in another. The default task has the id of its cluster.
- Every call between nodes that concerns bodies, proofs, claims or folds names a `RoundId`. So does `ReadProof`.
- The leader's view lists a `TaskView` per task, and each coordinator reports a retention per task. A node verifies one round in progress per task.
- `LatestRounds<T>` replaces the seven copies of "the latest round".
- A holder hands out the proofs of the round whose first request expires soonest, and proposes separate batches per round. A verifier checks one batch per round.
- Each task has a directory of bodies. All share the node's memory budget and disk queue.
- A coordinator refuses a request for a task other than that of its state (`AppliedState::check_task`).

The body stores, the retention and `LatestRounds` are tested with two tasks. The proof queue, the batches and the verifier's pool have only run with one.

## The design

`20541240` has built steps 1 to 6, with two changes: a task's id is random and ends with its first committee's version, and the states of further tasks are a field of the default one.

**A task is another instance of `ClusterState`**, in the same log. That reuses the state machine, the signer, the check of snapshots, the audit and the client as they are.

1. **Log and snapshot.** An entry names its task (`CommandBatch`). The snapshot stores the order chain, the registry and the records once, and the rest per task. One lock covers all tasks, and `AppliedState` becomes a handle with a mapped guard.
2. **Orders.** One chain. An order for a task wraps its operation, and its digest covers only a salted hash of that. An audit bundle then omits other tasks' operations and still verifies. Two chains would need a rule for
   their relative order in approvals, the order record and evictions. The default task validates an order for the whole cluster, and the other tasks follow it: exclusions, keys, holders and the next committee. A task's banks are enrolled ones.
3. **Committees.** Each task has its own `CommitteeChain`, whose `cluster_id` is the task's id. That binds subset keys to the task, and gives it its own `first_round`, so each task hands over between its own rounds with the existing attestations.
   The leaver stays a voter, and no further change is ordered, until every task has moved. The id is the hash of the cluster id, the name and the committee version at the creation, and names are never reused. If the chain
   simply started with the cluster's changes, a liar could present one of those in place of the task's own, with another `first_round`.
4. **Signers.** One `Signer` and one record file per task, and one order record. An eviction freezes every task before any reports, settles each, and restarts on all their states.
5. **Coordinators.** The loops of a task (ticker, folds, finalizer, mask sums, keys, blobs, history) start once per task. A request header routes a bank's call to that task's handlers and access check. The node pool stays shared.
6. **Ingest nodes and verifiers** need each task's committee chain (`LeaderConnection::committees`), its banks' keys, and one `Relay` per task. Leases must come from one poll over all tasks.
7. **Clients.** A session has one task and its own state directory. The guard against sending an update twice already searches sibling directories.

A known limit of step 2: the default task's orders are not wrapped, so every member sees its settings and sizes.
Every bank of a further task is also enrolled in the default one, and so reads its models.

## What remains

A model reviewed `20541240` by reading. Fix the first two findings before any command creates a task, since an order cannot be removed from the chain. None is fixed yet.

| Severity | Finding | Proposed fix |
|---|---|---|
| High | `has_completed_eviction` exempts a task's `Pause`, but members of other tasks get it as `Sealed`. After a repeated eviction, their replay of the chain fails for good | Treat every `ForTask` or `Sealed` order without approvals like a pause. Test that each accepted chain replays in every task's public view |
| Medium | `unapproved_bytes` counts a sealed order as longer than the original, so one operator key can make members' replay exceed the quota | Count a sealed order as 0 bytes |
| Medium | The audit gives `select_excerpt`, `derive_model_round` and `verify_replacements` the orders without `to_view` | Convert them once, in the audit and in the export |
| Medium | `restore_tasks` waits for every task, so one without its signer's record keeps a rejoining coordinator from voting. It ignores all errors of a finished task | Exempt finished tasks after bounded retries, and name the task in an alarm |
| Low | `find_lagging_task` ignores a finished task whose last round is in progress | Use `has_ended` |
| Low | `record_orders` skips signers that are not open, so a task's order record can lag behind a confirmed order | Start it from the default task's record if that is longer |

The review did not cover the derivation of subset keys, the routing of log entries or the leader's loops.

Then test several tasks in the deterministic simulation: isolation, snapshots, committee changes, evictions, and the replay of every public view. The rest is designed, and not built:

1. **Client.** `Session::select_task(name)` returns a session with `consortium.to_task(id)`, `client.to_task`, the sibling directory `{principal}-{id:.16}` and a handle of the cluster's session.
   The id comes from `ListTasks` of a majority, and is cached. `await_round` returns `Error::TaskFinished` once a majority confirms `is_task_finished`, which is unsigned.
   Orders go through the cluster's session, wrapped with `Operation::to_task` (in `create_proposal` if they need approvals); wrap `RecordRefusal` too. `OperationRecord::new` should use `get_signed_operation`.
   Resend guard: check the sibling stores again after `save_sent_round`, since two tasks can prepare at once.
2. **Offline verification** (receipt, refusal, audit, promotion): derive the task's chain from the statement's `cluster_id`, and do not extend it with the cluster's changes beyond the inherited ones. An audit requires `CreateTask` in the chain. A promotion should sign its task's name.
3. **CLI.** `--task` in `ClientOptions`, refused with cluster-wide commands. `task create` is CreateTask, Configure, Enroll, LoadModel, Resume: repeatable and proposable. `needs_model_file` and the printing of proposals must unwrap `ForTask`.
4. **Export** writes DIR and DIR/tasks/NAME; verify-export reports tasks that operations.json names and the export lacks. Restore creates each task with a new id. Salvage reads `signer-record.ID`, `order-record.ID`, `CommandBatch::Task` and `data/tasks/ID`. Until then, each must refuse a chain with a `CreateTask`.
5. **Early close.** A setting and a transition in `advance` (open, endorsed, nothing pending, every bank of the round's roster accepted), which each replica evaluates. `applied.rs` must wake `structure` for it, and the pacer must not delay the next round.
6. **Attachments.** An operation `Attach { settings, files }` of at most 1 MiB; a bank reads it from the verified orders up to the announcement's head.
7. **Page and metrics:** `?task=`, and a `task` label. **Python:** `Bank(config, task=)`, `iterate_rounds(task=)`, `Round.settings` and `files`, Flower's config. docs/tasks.md, an example, the measurement of five tasks.
8. Check that the later changes of folds, bodies and detector are per task.

**Queries** should be rounds without a model step in one task, and not one-round tasks: tasks are limited to 256, are never deleted, and each has its own signer record, subset keys and loops.

Limits of the design:

- The default task's orders and models, and the task names in grants, are visible to all members. So are the count, time and signer of other tasks' orders.
- At most 256 tasks, finished ones included; none is deleted. No tasks in a cluster founded by 0.1. A bank cannot be removed from one task.
- A second committee change is refused while an unfinished task lags. The leaver counts as down for that task's folds, and evicting another member then may stall it.
