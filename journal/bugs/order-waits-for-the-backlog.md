# An order from an outage of the store reached the archive only after the backlog of rounds

- **Found by:** a model tester. A salvage during the catch-up had a revoked bank on its roster.
- **Cause:** The writer of orders beside an update started after the orders that the follower had read. A failed update had read some without writing them.
- **Fix:** It starts after the orders that the store has.
- **Test:** `orders_of_a_failed_update_are_archived_while_the_next_waits_for_a_download`.

Behind a proxy that limited all connections together, the tester's control failed in 4 of 5 runs. Whether that proxy or a full link starves the orders is not known.
