# The order that asks a query

## The problem

A query was `Attach` and then `Resume`, and neither had a condition. Two commands that started together attached their queries to one round and opened two, in 6 of 6 runs. The second asked nothing, and blocked the task for two durations.
Two commands that waited for one training both resumed it after an abort. The surplus round made each bank's next call return the previous model.

| Option | Against |
|---|---|
| Sign both orders for a known head of the chain, and check the task between them | No new format. But a command can die between the two, two commands can overwrite each other without end, and an approved proposal names no head, so its round can be stale |
| Let `Attach` open a round if it has a reserved setting | A stored log would replay into another state |
| **A new operation, `OpenRounds`** | Programs of release 0.5 cannot read the orders of a task that has one |

`OpenRounds` has the number of its first round, a round count and an optional change of the attachments. It is refused unless the task is paused before that round. With a change it needs the admins, and without one any operator, as `Resume` does.
A command that loses reads the task again, and either finds its query asked or takes the next round. That also covers a task that another command has created meanwhile.

A plain `resume` can still open a round that asks nothing. Banks skip it, since the certificates show that the training has all its sums, and the next query pauses the task and aborts it.

## The size of the order

The chain keeps every attachment, and a cluster allows 8 MiB. 100 features of 255 bins took 265 kB, so the 32nd such training was refused.

| Option | Against |
|---|---|
| The query as a blob with the retention of its rounds | It ends the growth. But a blob that is no model needs its own replication, export, audit and display for approvers. Not built |
| Ranges in place of cuts | No help for quantiles, which the guide recommends, and `powf` may round differently on two machines |
| **Each list of cuts is a setting named by its digest, attached once** | A training with new cuts costs as much as before |

A further training on those features now takes under 5 kB, and one with one other feature under 8 kB. The bank's ledger still has the digest of the whole query.
