# A round never ended if its holders sent heartbeats but served nothing

- **Found by:** a review by a model.
- **How it showed:** With the bank gone, the body got no lease, and the round stayed closed. By reading, tasks also overwrote each other's marks, and a false mark kept a node out for the round.
- **Cause:** The wait for bodies counted only silent holders as lost, while the request for an upload also counted unreadable ones. All tasks wrote one set of marks, which only a fold with that node's own copy cleared.
- **Fix:** Both use `is_body_missing`. Each task has its own marks, and a mark ends when its node holds no unfolded body.
- **Tests:** `banks_upload_again_if_no_adder_reaches_the_holders_of_their_verified_bodies` and `body_is_missing_once_direct_reads_from_each_holder_have_failed`. The separation of the tasks has no test.
- **Cost:** Such a body is refused as `body_missing` after half a round duration, as one whose holders are down.
