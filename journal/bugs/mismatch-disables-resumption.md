# One node's mismatch kept an upload from resuming

Found by a reading of the code. After one faulty node had answered that a body does not match its header, every reconnection of that upload began at byte 0. On a link that breaks more often than a body takes, it never ended.

**Cause.** A second node confirms a mismatch only in bytes that all came from the bank, so the next call sets `is_restart`. The flag stayed set for all later calls.

**Fix.** It is set for each node only until that node has granted credit to such a call, and so has discarded its bytes.

**Test.** `failover::upload_resumes_at_the_node_that_follows_a_mismatch`.

**Cost.** Not measured.
