# Congested links refuse banks

Found by a model tester. When the banks' side of one or all ingest nodes was too slow for a burst, on-time banks got `body_missing` while their bytes were arriving.

**Cause.** A wait for the socket counted as the bank's slowness, and a bank never left a node that sent statuses.

**Fix.** A bank that would miss its window [at twice the rate of its first call](outage-of-a-shared-link-moves-uploads.md) calls another node, once. The window pauses while most of the round's banks are slow together at about the service's highest rate,
and then for as long as a node stays saturated.

**Rejected.** A pause for three slow uploads at one node: three hostile banks would hold every round for 10 minutes. A handover by the node or the leader: the same banks could take
nodes out of the ring.

**What remains.** Banks that replay the timing of a congestion cannot be told from one, so some number of banks must be believed. It is over half. A congestion of all
nodes that slows at most half of the banks, or that follows a phase of twice the rate, does not pause the window (`known_issue_half_of_the_banks_on_a_saturated_link_are_awaited`).

**Test.** `scenarios::congestion`, `bank_paths::upload_leaves_a_path_that_is_too_slow_*`.

**Cost.** A hostile majority of the banks can pause the window for as long as they send at such a rate, within the 10 minutes. A bank whose own link is too slow repeats one block.
