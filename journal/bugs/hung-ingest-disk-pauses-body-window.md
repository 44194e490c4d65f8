# A hung disk of one ingest node paused the body window

Found by `simulate --random 1012`. One of six ingest nodes had a hung disk, and one bank abandoned its upload. The round was still closed 6 minutes later.

**Cause.** A whole body is stored even if its sender disconnects. So the uploads that the disk had blocked stayed open after their banks got receipts through other nodes, and showed a
backlog. Any node's backlog pauses the window of every missing body, for up to 10 minutes in each round. The node also counted as slow only for a while after its last open call.

**Fix.** A node is slow for as long as its disk is stalled. A slow node outside the placement pauses the window only while it lists a body that is still missing.

**Rejected.** Counting only uploads whose call is open. If every disk hangs, a bank's new call waits behind its old one and shows no backlog, so the bank would be refused.

**Test.** `hung_disk_of_one_ingest_node_does_not_pause_the_body_window`, `outages::backlog_of_a_slow_node_*`.

**Cost.** None measured.
