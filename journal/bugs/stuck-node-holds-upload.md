# Stuck node holds upload

Found by a reading of the journal. A node that never stored a body kept sending statuses, so its bank never moved.

**Cause.** Only a stalled disk operation stopped the statuses.

**Fix.** They also stop once an upload has waited 2 s for a node that has completed no other. A timeout in the bank was rejected: the bank cannot tell a stuck node from a
queue, and in a burst each move adds load.

**Test.** `impaired_nodes::bank_leaves_a_node_that_never_stores_its_body`.

**Cost.** None measured.
