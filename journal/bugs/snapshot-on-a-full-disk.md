# A snapshot on a full disk ends the coordinator

Found by a model tester. A coordinator with a full disk exited at its next snapshot, and again after every restart.

**Cause.** Only the log waited for space. Raft stops at any error of a snapshot.

**Fix.** Writing a snapshot waits too, without the lock that readers of the previous one need.

**Test.** `corruption::snapshot_waits_for_disk_space`, whose failpoint is new. The tester's script failed before the fix, and passes.

**Cost.** None.
