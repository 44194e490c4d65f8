# Upload stays on a black hole

Found by a model tester. With large packets to one ingest node dropped, its banks got `body_missing` although seven nodes were reachable.

**Cause.** Each status renewed the call, even one that said that no byte was arriving. The bank only reconnected to the same node.

**Fix.** Such a node's statuses neither delay nor cancel the calls to others, until a byte reaches it. That outlasts the call, since a new call's first statuses look healthy, and two
such nodes would otherwise take turns.

**Test.** `bank_paths::upload_leaves_a_path_that_drops_large_packets`, `upload_targets::tests::upload_passes_nodes_*`.

**Cost.** A bank whose own upstream fails calls further nodes, as one whose whole link fails does.

This fix broke uploads on congested links; [congestion-moves-uploads-endlessly.md](congestion-moves-uploads-endlessly.md) narrows it.
