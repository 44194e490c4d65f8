# New seeds that fail the simulations of signers

Seven failures were found with seeds 7,000,000 to 7,010,499 at `5b340fdb`, in batches of 500 that each stopped at their first failure. A run now lists up to 20 failures.

| Seed | Failure | Result |
|---|---|---|
| 7007627 | A round belongs to two committees | [Fixed](successor-outlives-an-eviction.md) |
| 7007068 | A sealed round ends with `data_lost` | [Fixed](eviction-denies-a-seal.md) |
| 7007593, with tasks | The last round has no announcement | [Fixed](open-aborted-round-lacks-announcement.md) |
| 7000469, 7001574, 7009859, with tasks | No announcement; a restart that discards a task; a lost order | A fault of the simulation, fixed by `603d7284`. Its task signers did not inherit the order record, as a coordinator's do |
| 7005923, with tasks | The invariant `isolated_tasks` | A fault of the simulation, fixed by `d8c1703a` |

At `8cf81ef4`, the three seeds fail in the same way once that inheritance is turned off, and 7005923 does not. The traces of 7000469 and 7001574 show a task's signer that signs on another fork than its coordinator has recorded.
7009859 was not traced further. 7005923 was attributed by reading: `d8c1703a` is the only later change of that invariant.

## A later sweep

The seeds from 8,000,000 on ran with the core and the simulations of `621068e7`. Time ended the last two rows before 25,000.

| Test | Seeds | Failures |
|---|--:|---|
| `signers::invariants_hold_for_every_seed` | 25,000 | None |
| `signers::invariants_hold_under_a_lying_leader_with_order_records` | 25,000 | None |
| `signers::eviction::every_eviction_ends_in_a_working_cluster` | 25,000 | None |
| `signers::eviction::tasks::every_task_survives_an_eviction` | 20,000 | 8015582 and 8016191 |
| `invariants_hold_for_every_seed` | 20,000 | None |

In both seeds, the eviction completes a successor, and the default task then publishes no round. Both fail at `8cf81ef4` too.
They are [fixed](newcomer-keeps-a-dropped-announcement.md).
