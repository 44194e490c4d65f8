# Open: seven of 10,500 new seeds fail the simulations of signers

Found with seeds 7,000,000 to 7,010,499 at `5b340fdb`, in batches of 500 that each stop at their first failure. None is fixed, and it is not known whether the signers or the simulation's checks are wrong.

```sh
PROOFGATE_SIMULATION_SEED=7007627 cargo test -p proofgate-core --test simulation signers::invariants_hold_for_every_seed
```

| Test | Seed | Failure |
|---|---|---|
| `signers::invariants_hold_for_every_seed`, and the same with order records | 7007627 | Under a lying leader, a successor gets a majority although round 3 has an announcement of the earlier committee |
| The same two | 7007068 | An eviction ends a sealed round with the lying leader's reason, `data_lost`. From the code: it completes any certificate that the evicted and the absent members could bring to a majority |
| `signers::eviction::tasks::every_task_survives_an_eviction` | 7000469, 7007593 | The last round has no announcement, perhaps as in [this bug](open-aborted-round-lacks-announcement.md) |
| The same | 7001574 | The restart is refused, since it discards a task |
| The same | 7005923 | The invariant `isolated_tasks` |
| The same | 7009859 | The eviction asks for `--accept-lost-orders`, for an order after a task's `resume` |
