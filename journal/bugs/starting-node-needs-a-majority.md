# Starting node needs a majority

Found by a reading of the journal. A node that started sent no heartbeat until a majority had answered it.

**Cause.** That rule keeps it from following an evicted coordinator.

**Fix.** After 0.5 s, two answers suffice if they name no unconfirmed revocation. A plain timeout was rejected: after a power loss, the evicted coordinator can be the
first one up.
Storing the known revocations would not help, since the eviction can happen while the node is down. A node that reaches only the leader asks a second member
[through it](partial-links-elect-no-leader.md), in a TLS session that the leader cannot forge.

**Test.** `cut_links::node_that_starts_needs_only_*`.

**Cost.** A node that reaches only an evicted liar and a member that missed the eviction follows the liar, as a running node would.
