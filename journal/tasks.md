# Several tasks in one cluster

A task is a sequence of rounds with its own model, settings, schedule and subset of the banks. [docs/tasks.md](../docs/tasks.md) says how to use one.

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

## The design

**A task is another instance of `ClusterState`**, in the same log. That reuses the state machine, the signer, the check of snapshots, the audit and the client as they are.

1. **The id** is the `cluster_id` in a round's statements, so no signed encoding changes, and no signature or proof of one task is valid in another. It is a nonce, a hash of the cluster, the name and the nonce, and the committee
   version at the creation. A purely random id came first: a receipt would then have verified for another cluster with the same coordinator keys, and a promotion would have had to sign the name.
2. **Log and snapshot.** An entry names its task. The snapshot stores the order chain, the registry and the records once, and the rest per task. One lock covers all tasks.
3. **Orders.** One chain. An order for a task wraps its operation, and its digest covers only a salted hash of that, with a tag that the task's members recognize. Others get it *sealed*, and can still verify the chain. Two chains would need a
   rule for their relative order in approvals, the order record and evictions.
4. **Committees.** Each task has its own `CommitteeChain` and `first_round`, and hands over between its own rounds. The leaver stays a voter, and no further change is ordered, until every task has moved.
5. **Signers.** One `Signer` and one record file per task. An eviction freezes every task before any reports, settles each, and restarts on all their states.
6. **Nodes.** A coordinator's loops start once per task, and a request header selects the task's handlers and access check. The data path names a `RoundId`. The failure detector, the upload queue, the memory for bodies and the verifiers are shared.
7. **Clients.** A session has one task and its own state directory. `select_task` asks a majority, since an eviction can drop a creation. It uses the saved id after a denial or after 1 s, so that a revoked bank still obtains its outcomes.
   The resend guard checks the sibling stores again after saving its record, so two tasks that prepare one update at once may both fail.
8. **Attachments** are changes, not whole sets: a new learning rate would otherwise repeat 1 MiB of files in the chain. A bank follows hash links to the head in the announcement, and later asks only for new orders. A digest in the announcement
   would spare the first download, but changes a signed format. All versions have 8 MiB; the first choice, 32 MiB, was given up on reading that every signer rewrites the chain.

## Bugs before the first use

A model reviewed `20541240` by reading, and found the first six. The first run of a second task on a cluster showed no bug in the service.

| Bug | Fix |
|---|---|
| `has_completed_eviction` exempted a task's pause, which other tasks see sealed. After a repeated eviction their replay failed for good | Every task's order without approvals counts as a pause |
| A sealed pause is longer than the original, so one key could make a replay exceed its quota | A sealed order counts as 0 bytes |
| The audit and the export read the orders outside the task's view | Each converts them once |
| A task that cannot start silently kept a new disk from voting, and any error of a finished task was ignored at once | The alarm `task_not_restored`; an ended task is exempt after 20 failures. A running one still blocks the vote, since its models would have one copy fewer |
| A finished task whose last round was open did not delay a second committee change | It does until it has ended |
| A task's order record could lack an order that was confirmed while its signer was not open | It inherits the default task's record when it opens |
| A task that was created after `RevokeKeys`, as in any restore with a revoked bank, would have failed every check of a snapshot. Found by reading | The task starts with those keys |
| An eviction froze the cluster, and then failed on a task that had yet to hand over. Found by the simulation, at seed 8 | It fails before the freeze, unless [the leaver answers](bugs/eviction-strands-a-task.md) |

With the fixes of the first, the second and the fifth reverted, their tests fail. That was not tried for the others.

The simulation of evictions runs two further tasks with real signers, under a leader that forks logs and mutates snapshots. It checks all invariants per task, that a task's commands change no other, and that every public view replays.
120 seeds run by default. Seeds 0 to 2,999 showed three more failures, each fixed in the simulation, after which the run went on from there:

- 1068 lost a confirmed order, because the simulated signer of a new task did not inherit the order record. That is the sixth bug above.
- 2306 saw one task's handover change another. The cluster had made a transition that a mutated snapshot had left due.
- 2354 counted a newcomer's seal in a round of the earlier committee, which no verifier does.

The simulations of a single honest log and of overload still have one task.

## Exports and archives

Each task gets a whole export in `tasks/NAME`, and its own prefix in an archive. One file set for all tasks would be atomic, but an auditor of one task could not hold it, and every reader would change. The default task commits last, and its signed index lists the others.

Its orders of other tasks are sealed, and their tags show exactly whether a task is missing, without naming it. The first plan took the names from `operations.json`, which a salvage and a limited key do not have.
A salvage does not sort statements by task: each task's merge gets all of them, and keeps those that verify.

## Early close

It is a transition that each replica evaluates, not a command of the leader, so it costs no commit. It moves the deadline to the present. Changing only the phase was the first idea, but the history and the counting of overruns take a remaining
time of zero for a passed deadline. The pacer of rounds does not count one that follows a publication with this setting.

200 local banks, 4,096 parameters, rounds of 30 s in which all send within 8 s, `perf` profile, 3 cores. From the last receipt until every bank has the model: 22.03 s without the setting (one round), and 26, 29 and 24 ms with it.

The field first appeared as `early_close = false` in the description of every stored `Configure`, so old logs replayed into another state. `frozen_log_gives_the_frozen_snapshot` caught that, and it is now left out while off.

## Five tasks

The target is that each of five tasks with staggered deadlines is within 10% of its turnaround alone. **It was met by three of five.** `proofgate simulate workloads/five_tasks.toml`, `perf` profile: 60 banks per task, 4,096 parameters, four sites 30 ms apart.
Nodes, banks and disk scans shared 3 cores of a busy machine. One task and five alternated three times, with four rounds each; other jobs also ran on those cores during the third pair and the run with equal deadlines.

| Turnaround, s | Alone | 1 | 2 | 3 | 4 | 5 |
|---|--:|--:|--:|--:|--:|--:|
| Median of 12 rounds | 0.232 | 0.269 | 0.288 | 0.245 | 0.249 | 0.244 |
| Median of the first two pairs | 0.228 | 0.242 | 0.289 | 0.239 | 0.241 | 0.244 |
| Worst round | 0.269 | 0.474 | 0.758 | 0.317 | 0.324 | 0.339 |
| Equal deadlines, median of 4 rounds | | 0.76 | 0.47 | 0.29 | 0.52 | 0.63 |

Every honest bank was in every round, so none starved. The worst receipt p99 was 0.43 s alone, 1.97 s staggered and 1.38 s with equal deadlines. One task's banks prove while another closes, which probably explains the excess; that was not isolated.
Nothing was measured at 2,000,000 parameters or on several machines.

Four idle coordinators took 0.06 cores in all, and 0.31 and 0.19 with 20 further tasks (one sample of 10 s each). Each grew by 11 MB.

Orders are the slowest step for a user, since each waits for four read barriers, 40 ms apart. A task's order passed a fifth. Without that, `task create` took 1,001, 1,001 and 1,015 ms against 1,197, 1,175 and 1,190
(test profile, alternating; the new binary also had other commits). Selecting a task takes a bank 8 ms, and the first read of 1 MB of attachments 44 ms.

## Limits

- A task that has yet to hand over survives the eviction of another member [only while the leaver runs](bugs/eviction-strands-a-task.md), with four coordinators.
- A finished task whose last round can no longer end, since a majority has lost its signer's records, blocks the second committee change after that, until an eviction drops the round.
- The default task's orders and models, and the task names in grants, are visible to all members. So are the count, time and signer of other tasks' orders.
- At most 256 tasks, finished ones included. Each keeps its loops. They now [share one order record](one-chain-of-orders.md). No tasks in a cluster founded by 0.1. A bank cannot be removed from one task.
- No review has covered the derivation of subset keys or the routing of log entries.
