# Open: seven of 10,500 new seeds fail the simulations of signers

Found with seeds 7,000,000 to 7,010,499 at `5b340fdb`, in batches of 500 that each stop at their first failure. None is fixed. The first two were traced. Of the five with tasks, only 7007593 still fails at `d3bce23b`; whether the others were fixed or now draw other histories is not known.

```sh
PROOFGATE_SIMULATION_SEED=7007627 cargo test -p proofgate-core --test simulation signers::invariants_hold_for_every_seed
```

| Test | Seed | Failure |
|---|---|---|
| `signers::invariants_hold_for_every_seed`, and the same with order records | 7007627 | A round belongs to two committees. One of four members signs a successor; the eviction settles on nothing and drops that promise. The next leader lies too: it has two members announce the round, and the third sign the same successor. With the old signature and the evicted key, both have a majority. A successor's signature names no epoch, so it outlives the eviction |
| The same two | 7007068 | An eviction ends a sealed round with the lying leader's reason, `data_lost`. Two of six members had signed that abort, and the evicted and an absent member could have completed it, so the eviction does. Only the reason is false |
| `signers::eviction::tasks::every_task_survives_an_eviction` | 7000469, 7007593 | The last round has no announcement, perhaps as in [this bug](open-aborted-round-lacks-announcement.md) |
| The same | 7001574 | The restart is refused, since it discards a task |
| The same | 7005923 | The invariant `isolated_tasks` |
| The same | 7009859 | The eviction asks for `--accept-lost-orders`, for an order after a task's `resume` |
