# Elections never back off

Found by a reading of the journal. With slow syncs, elections timed out again and again.

**Cause.** An election takes several writes in turn, and the timer of the next one never grew.

**Fix.** Each write of the vote stops the election timers for four such writes, or a doubling time after failed terms, until the term has applied an entry. The signal
comes from the log store, since Raft's core is blocked during the write and publishes no metrics.

**Test.** `impaired_nodes::leader_is_replaced_within_a_few_terms_*`.

**Cost.** A repeated split vote is retried later.

**Replaced.** The backoff is now a part of the [one election timer](../raft-timers.md).
