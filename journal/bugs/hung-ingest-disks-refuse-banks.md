# Hung ingest disks get banks refused

Found by a model tester. When the syncs of many ingest nodes hung before their first body of a round, on-time banks got `body_missing` after 4 s, with no alarm.

**Cause.** The first upload blocks while it opens the round's file, which showed no backlog. Each node took a second to find, and the window ran. A write stopped counting as stalled once its caller had left, and
a hung node still counted as able to store bodies.

**Fix.** A write counts until it returns. After 3 s without a completed one, the node raises `disk_error` and takes no bodies, so too few other nodes are an outage. Each node that becomes slow after the deadline
restarts the window, once per round.

**Test.** `failing_disks::body_window_waits_while_the_disk_of_every_upload_target_hangs`, `outages::each_node_that_becomes_slow_*`.

**Cost.** A round with a dead upload lasts up to one more window for each node that becomes slow while it waits.
