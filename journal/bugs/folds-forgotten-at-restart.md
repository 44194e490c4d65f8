# Folds forgotten at restart

Found by a model tester. After a restart, a coordinator objected to an abort but no longer offered its sum, so the round hung. It also kept that round's folds after the
certificate.

**Cause.** The list of folds was only in memory.

**Fix.** An empty file beside each fold names it, and is written concurrently with it.

**Test.** `folds::sum_that_one_coordinator_has_stored_survives_its_restart`, `receipts::coordinator_that_restarts_*`.

**Cost.** One more sync of a directory per fold.
