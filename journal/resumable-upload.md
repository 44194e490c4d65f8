# One resumable upload

## Problem

In release 0.4 a stalled upload started further calls, each of which could send bytes, take an admission and start copies. *Leads* decided which call survived, two samples of the rate decided when a path was slow, and `upload.lock` existed
because a second call ended the first. Each rule had been added for one bug, and three stayed open: [a second slow path](bugs/second-slow-path.md), [a proxy's buffer](bugs/proxy-repeats-an-upload.md) and [ranks](bugs/ranks-preempt-each-others-upload.md).
The sampler and the lock were outside the simulation.

## Design

`ResumableUpload` has one call. Other nodes get only queries, which have no effect. Its `Watchdog` classifies the call, and one function says which nodes are candidates in each class. `UploadTurns` is the node's rule for a second sender.

| Choice | Alternative | Why |
|---|---|---|
| A query is an `Upload` with `is_query` | Its own RPC | It passes the same checks as the call, so its answer predicts whether the node takes the body |
| A move costs a query and then a call | The hedge is the query, as before | One more round trip per move, but the stalled call keeps reconnecting and needs none. A hedge preempted the copy at the partner, and sent a small body again |
| One further query every 0.75 s | All nodes at once | A query costs a handshake, and late statuses come from overloads too |
| A late answer waits 1 s for better ones | Move at once, and back | After an outage of the bank's link any node answers first |
| A restarted bank asks its assigned nodes | `upload.json` | No file is written before the first byte, and it finds the bytes of another rank too. It misses a holder outside its four nodes, unless those are silent |
| Slow paths are left three times, within a budget of repeated bytes | Once, as before; or test transfers, which were reverted | See below |
| The node names no offset to a waiting call, and a waiting bank never moves | Offsets in every status | Otherwise a second rank would move to the partner, which has more than "nothing" |
| `sender_id` lets a reconnection replace its own call at once | Only the rule on slow turns | A turn's duration doubles, so a bank would wait up to 32 s for its own dead connection |

**The budget.** A bank cannot tell slow paths from its own crowded link, where every move repeats bytes. But the [lease](body-leases.md) now awaits an upload that can finish by the upload limit. So a bank that can is limited to a tenth of its body
or one block, and in practice moves to the partner at the end of a block. One that cannot, even at twice its rate, may repeat a third of its body. That was half until the limit of its test, which had been raised to match, was restored; every slow path is still left in time. A body of three blocks then stayed on its second slow path on a loaded machine, since two samples cost more than a third of it: 8 of 16 runs failed, eight at a time on two cores. So the budget is at least two blocks, up to half of the body, and none of 16 failed. At first it had no limit, and a bank at 80% of the needed rate then started again just before the limit, and repeated 64%. In the unit test, a bank whose own link carries 40,000 bytes/s, a third of what the limit needs, repeats 24% of its body.

**Wrong guess.** That a node far ahead of the one that answers should always get a second to answer too. The dead node itself is usually over a block ahead of its partner, so each failover would have cost that second. Only queried nodes count.

**Copies** no longer send their first 120 KiB before their credit. It arrives while the bank's first block does.
