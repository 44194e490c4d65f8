# Two impaired coordinators cost a bank its round

Found by `proofgate simulate --random 277079`, one of 112 seeds. It failed in 8 of 9 further runs, and in 5 of 6 with the code before acceptances [waited for their fold](receipt-before-fold.md).

Four coordinators take the bodies of 300,000 coordinates. In round 2, banks do not reach the leader from 1.15 s before the deadline, and a follower has 5 Mbit/s from 0.1 s before it. Both faults outlast the body window.
Bank 11 submits 1 s before the deadline, and gets `body_missing` 6.4 s after it.

**Cause.** The body window kept running although the service had found the receiving node slow. In all 13 kept runs that failed, the leader gave up while the throttled
follower had 79 to 100% of the body. One run with additional logging showed this:

| Seconds after the deadline | Event |
|---|---|
| 0.0 | The upload to the leader has stalled. The bank calls the throttled follower, with the leader in `unreachable_nodes`, and gets about 140,000 bytes/s |
| 1.9 | The follower's copy is late, which is blamed on its partner |
| 3.1 | The copy to a second partner is late too, and the follower leaves the placement |
| 6.4 | The body expires, about as its last byte arrives |

Four mechanisms missed it:

- The window restarted only for `NodeHealth::is_slow`, which is not set for a node that leaves the placement for late copies.
- A slow node hands over no upload that has `unreachable_nodes`, since that bank may reach no other node.
- The bank leaves a path only below half of the rate that it needs.
- The body has 1,017,866 bytes, and test transfers begin at 1 MiB.

**First fix, replaced.** The window of a body started again at the tick at which its node left the placement. The seed passed in 3 of 3 runs, but the rule missed a node that had left earlier.
A model tester showed that it also missed nodes that die, pause or restart: with both holders lost at 85% of a body, a bank with 4.4 Mbit/s was refused in 6 of 6 runs.

**Fix.** The leader remembers which nodes have received a part of each missing body. If one of them is slow, left out, drained, down or restarted after the deadline, that body's window is twice as long.
With over half of the needed rate the upload finishes in that time, and with less its bank moves. At 68d5ea9, the seed passed in 3 of 3 runs.

**Rejected.**

- A handover despite `unreachable_nodes`. That lists only the nodes that the bank has tried, so it could take a bank from the only node that it reaches.
- A pause for as long as the slow node receives the body. One hostile bank could then hold a round for 10 minutes.

**Cost.** While a node is impaired, a round can wait two body windows, also for a hostile bank. Without such a node, it waits one.

Why the upload got under a quarter of the link's rate was not measured. The simulator shares a link evenly among connections, and the follower also fetched folds and mask sums.

**Test.** `outages::body_window_doubles_if_the_receiving_node_is_impaired_after_the_deadline`.
