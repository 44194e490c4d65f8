# Hung leader disk

Found by a model tester. A leader whose syncs blocked kept leading, and the next restart of a follower stopped all rounds.

**Cause.** A disk counted as slow only once a write had completed, and the local signer had no timeout.

**Fix.** A write in progress for 1 s makes the disk slow, and for 3 s raises `disk_error`. The local signer has the remote ones' timeout, and its record is written by one
thread at a time, so that cancelled calls leave no blocked threads.

**Test.** `impaired_nodes::leader_whose_disk_hangs_*`.

**Cost.** None measured.
