# Coordinators that lacked open files left honest banks out

**Found by:** a model tester.

**Symptom:** With 1,024 open files per coordinator and 3,000 banks, one crash of the leader left 635 to 1,131 banks out, without an extension or an alarm. With 48 ingest nodes, writes of folds failed with `EMFILE`.

**Cause:** A full table closed its oldest connection, even one with a header in flight, and that was no overload. Each bank whose poll was cut off connected to two coordinators at once, and so evicted two others. The reserve for peers was fixed.

**Fix:** Connections that only wait in a long poll go before those in use. Their polls get `Aborted`, and the bank calls one coordinator 1 to 3 s later. Closing a connection in use is an overload, and raises `file_limit`. The open connections of nodes count against the limit. [The options](../service-waits.md#open-files).

**Test:** `node_connections_evict_idle_banks_then_long_polls_and_only_then_cause_a_shortage` in `crates/proofgate-transport/src/capacity.rs`, and `crates/proofgate-transport/tests/connection_capacity.rs`. The tester's script passes at a fifth and at half of its banks and connections. At full size its control needs more than the four cores that were available.

**Cost:** A bank whose poll is evicted may learn of a round or a certificate up to 3 s later.
