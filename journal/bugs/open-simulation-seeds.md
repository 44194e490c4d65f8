# Seven of 10,500 new seeds failed the simulations of signers

Found with seeds 7,000,000 to 7,010,499 at `5b340fdb`, in batches of 500 that each stopped at their first failure. A run now lists up to 20 failures.

| Seed | Failure | Result |
|---|---|---|
| 7007627 | A round belongs to two committees | [Fixed](successor-outlives-an-eviction.md) |
| 7007068 | A sealed round ends with `data_lost` | [Fixed](eviction-denies-a-seal.md) |
| 7007593, with tasks | The last round has no announcement | [Fixed](open-aborted-round-lacks-announcement.md) |
| 7000469, 7001574, 7009859, with tasks | No announcement; a restart that discards a task; a lost order | A fault of the simulation, fixed by `603d7284`. Its task signers did not inherit the order record, as a coordinator's do |
| 7005923, with tasks | The invariant `isolated_tasks` | A fault of the simulation, fixed by `d8c1703a` |

At `8cf81ef4`, the three seeds fail in the same way once that inheritance is turned off, and 7005923 does not. The traces of 7000469 and 7001574 show a task's signer that signs on another fork than its coordinator has recorded.
7009859 was not traced further. 7005923 was attributed by reading: `d8c1703a` is the only later change of that invariant.
