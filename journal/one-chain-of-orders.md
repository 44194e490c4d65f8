# One chain of orders for all tasks

A task is another instance of the state machine and of the signer ([tasks.md](tasks.md)), and each instance treated the cluster's orders as its own. Testers found the product of tasks and orders in three places:
[on the disk](bugs/order-records-fill-the-identity-volume.md), [in an eviction](bugs/eviction-is-cubic-in-tasks.md) and [in the leader's view](bugs/idle-tasks-saturate-the-leader.md). Reading found a fourth, in the check of a snapshot.

## The order record

All signers of a coordinator share one record. It has the chain and, per task, how many orders the round in progress and the next round must name. The earlier format had a round for every order. Older rounds are
certified, so their entries decided nothing. A task whose signer is not open now gets its entry too, which replaces the inheritance of records.

| Option | Why not |
|---|---|
| One chain, and a small file per task | 512 syncs per order |
| One file, written again at each order | 256 tasks of 3,000 banks have a chain of about 28 MB, by count |
| The Raft log's file of records | It ends at the first damaged record, so a damaged file would pass for an earlier record, and its coordinator for a witness |
| **Appended entries, and a header with their length and hash** | Chosen. It takes two syncs per order, as before |

Each entry repeats the requirements of all tasks, about 10 KB for 256. The file is written again once the replaced ones take 1 MiB and a quarter of it, or when an eviction selects another fork.

The first start merges the files of 0.5. It keeps the default task's chain, since no order was confirmed without that file. If the old files have filled the disk, it deletes those of the tasks before it writes. If the disk is still full, it starts with the old file, and the next write migrates that. No test covers these two branches, of which a model's review found the second missing.

## Verification

A signature, a link and an authorization are the same in every task's view, so only the cluster's chain is verified. A task replays its view without checks, and reads each digest from the next order. The tasks share one copy of
every order. An eviction sends the orders once per step: a request for a further task omits them, and is repeated with them if the member has restarted. That left the driver's protocol and its simulation unchanged.

## The view

A tick builds the view of the nodes, without any task. What a heartbeat reads of a task's orders comes from an index that each order extends. The answer lists only the tasks that have changed since the revision in the heartbeat,
and the remaining time of each running one.

## Measurements

Four coordinators and three verifiers shared two cores of a machine whose load was 30 to 70, in the test profile. The cluster had 12 banks and 4,096 parameters. Each figure is from one run unless it says otherwise, and the earlier ones are the
testers', from a release build. Nothing was measured with 3,000 banks or with attachments.

| With 256 tasks | Before | Now |
|---|---|---|
| The identity directory | 794 MiB with 89 tasks of 3,000 banks | 1.9 MiB with 12 banks, half of it the signers' records |
| `operator evict`, all tasks paused | Over 150 s with 128 tasks | 10.3 s at a load of up to 70, of which the coordinators were suspended for 5.6 s before their last restart. 5.6, 6.5 and 6.6 s in three later runs at a load of 40 |
| The same with 150 running tasks | | 12.5 s, and 6.1 s |
| From the upload to the receipt, with 150 running tasks, median of 5 | Up to 6 s | 42 ms; 54 ms without further tasks |
| Cores of the leader and of a follower, with 150 running tasks | Two workers saturated | 0.50 and 0.28; 0.20 and 0.14 with all paused |
| Elections without a fault | About one per minute | None in about a minute |

## All tasks at once

An eviction first settled the tasks one by one, with three round trips each: by count over 75 s for 256 tasks at sites 100 ms apart. A member that failed meanwhile cost 20 s per task and step.

The driver now takes all further tasks through a stage together, after the default task, whose requests carry the orders. Each task keeps its own requests, so no message changed, and a member's failure in one task still affects no other.
One request for all tasks would have needed new messages, and a list of errors in each answer. The wait ends 10 s after the latest response, since a member syncs the records one by one, or 20 s while a task lacks its majority.
The test is `round_trips_of_an_eviction_do_not_grow_with_the_tasks`.

With 256 paused tasks, on three shared cores in the test profile, `evict --non-member` took 6.7 and 6.6 s. That is on loopback, where it gains nothing. No run had a delay between the sites.

## Limits

- A member that fails during an eviction costs 10 s per step.
- Each task's view has one pointer per order, and a restore or the check of a snapshot visits each.
- Every running task logs its own ticks, and every task exchanges its history and checks the leader's clock by itself. That is the remaining idle load.
