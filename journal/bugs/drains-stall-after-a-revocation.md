# Rounds stalled beside drained coordinators that could have stored the bodies

- **Found by:** a model tester, on real processes.
- **How it showed:** With all coordinators drained and two ingest nodes, the revocation of one stalled every task, with an alarm that named neither a node nor the drains.
- **Cause:** A drain excluded a coordinator even if no other node was left.
- **Fix:** The detector ignores the drains of coordinators while the placement has too few nodes or sites for a body. That covers the failure of an ingest node too.
- **Not taken:** Refusing the revocation would keep a stolen key valid. A drained ingest node is no last resort, since it is about to be stopped.
- **Test:** `drained_coordinators_store_bodies_if_the_other_nodes_are_too_few`.
