# A replayed tick counts as recent

Found by a model tester. A coordinator that had just restarted told banks a deadline up to 0.8 s too late.

**Cause.** It dated the ticks that it replayed or caught up with by the time of their application.

**Fix.** Until it applies a tick that follows its first read barrier, it takes the longest possible tick off the remaining time. The same holds after a snapshot from the leader.

**Test.** `crashes::restarted_coordinator_does_not_date_a_tick_by_its_replay`.

**Cost.** A bank that joins through it in that time sees a deadline up to 1 s early.
