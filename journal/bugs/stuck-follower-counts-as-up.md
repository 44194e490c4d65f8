# Stuck follower counts as up

Found by a model tester. A follower that got no entries stayed an upload target, so honest banks got `body_missing`. It was ready and healthy, and `revoke` counted it, as
it did a coordinator that was refilling a lost disk.

**Cause.** Only a node's own heartbeats were consulted, and a voting disk was identified with its coordinator. A stuck follower's "the header is not in the log" was taken
as final.

**Fix.** The heartbeat names the disk. The leader marks a disk that does not acknowledge, or lacks a committed entry for 3 s. Both are needed: Raft answers an empty
append without a write, and an idle log has no new entry. "Not in the log" now follows a read barrier.

**Test.** `cut_links::follower_that_gets_no_entries_*`, `cut_links::coordinator_that_refills_*`.

**Cost.** None measured.
