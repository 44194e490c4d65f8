# Congested links refuse banks

Found by a model tester. When the banks' side of one or all ingest nodes was too slow for a burst, on-time banks got `body_missing` while their bytes were arriving.

**Cause.** A wait for the socket counted as the bank's slowness, and a bank never left a node that sent statuses.

**Fix.** A bank that would miss its window [at twice the rate of its first call](outage-of-a-shared-link-moves-uploads.md) calls another node, once. The window pauses while most of the round's banks are slow together at about the service's highest rate,
and then for as long as a node stays saturated.

**Rejected.** A pause for three slow uploads at one node: three hostile banks would hold every round for 10 minutes. A handover by the node or the leader: the same banks could take
nodes out of the ring.

**Second fix.** The first still refused up to half of the banks, since a congestion needed a majority as its witness. Nothing tells those banks from slow ones, so the [lease](../body-leases.md) awaits both:
an upload that delivers bytes at the end of its window is awaited while it can finish within a quarter of the round. A node whose own link is saturated now [admits](../flow-control.md#admission) few uploads at once, and reports the others as a backlog.

**What remains.** A minority on a link toward the banks that no node measures, whose uploads together need over a quarter of the round, is refused.

**Test.** `scenarios::congestion`, in which `any_minority_of_the_banks_on_a_saturated_link_is_awaited` was an expected failure, and `bank_paths::upload_leaves_a_path_that_is_too_slow_*`.

**Cost.** One hostile bank can delay a round by a quarter of its duration, and `status` names it. A hostile majority can pause the window for as long as it sends, within the 10 minutes. A bank whose own link is too slow repeats one block.
