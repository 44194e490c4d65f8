# The structure of the code

## The problem

The code grew by about 25,000 lines after release 0.2. A script that follows each `use` to the file that defines the name found 24 import cycles between files, the largest of
37 files. `Coordinator` had 15 fields and `impl` blocks in 9 files, so every handler could reach everything. Five files defined the same pause of 50 ms before a retry.

## What changed

Most cycles had one cause: a file held both a data type and the transitions of a larger type that contains it. Moving the data type to a file of its own removed the cycle
without changing a function. The monitor imported the history, and through it Raft; it now reads both through one trait.

`Coordinator` became one struct for each API or task, which names only the components that it uses. Timeouts of calls between nodes that had the same meaning and the same value
became one constant each, in `timeouts/calls.rs`. Constants that merely had the same value stayed apart. Those that tune one loop stayed beside it.

One rename broke a test: the simulation counts its scenarios by their `Debug` output, which no compiler checks.

## Why the state machine of version 1 is still in the service

The plan was to convert a stored log of version 1 once, at the start, so that the running service would never apply its commands. The obstacle is the end of the log. A
coordinator does not know whether its last entries were committed, and in a cluster that was stopped in the middle of a round, the logs end at different entries. The options below were
worked out on paper; none was built.

| Option | Why not |
|---|---|
| Replay the whole log into a snapshot | It commits entries that the next leader may lack, so replicas can diverge |
| Replay the committed entries, and drop the rest | The stored commit index lags, so a dropped entry may have been committed, and may carry a receipt |
| Replace each remaining entry by the converted state after it | It needs a new kind of entry that overwrites the whole state, which must be guarded against a Byzantine leader |
| Require an upgrade through release 0.2 | Data of release 0.1 would no longer open |

The rules of version 1 are needed for the replay under each of the first three, so none deletes them. They stay in `proofgate_core::v1`. The Raft state machine uses them only
from the first entry of version 1 until the first later command, and only in a cluster that was founded in version 1.
