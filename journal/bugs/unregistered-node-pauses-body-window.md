# An ingest certificate alone paused the body window

- **Found by** a model's review of the code.
- **Symptom.** Heartbeats of an ingest node that nobody had registered, with `is_backlogged`, kept a round closed for 10 minutes. Draining such a node did not help.
- **Cause.** The leader's timers believed every node that sent heartbeats.
- **Fix.** They ignore unregistered nodes, and the backlog, overload and silent uploads of drained ones.
- **Tests.** `unregistered_ingest_node_does_not_pause_the_body_window`, `drained_node_does_not_pause_the_body_window`.
- **Cost.** An upload that a node still has when it is drained gets no pause for that node's backlog.
