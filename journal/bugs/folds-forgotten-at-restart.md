# Folds forgotten at restart

Found by a model tester. After a restart, a coordinator objected to an abort but no longer offered its sum, so the round hung. It also kept that round's folds after the
certificate.

**Cause.** The list of folds was only in memory.

**Fix.** An empty file beside each fold names it, and is written concurrently with it.

**Test.** `receipts::coordinator_that_restarts_*`. No coordinator offers its sum any more, since it [seals only what the log has folded](receipt-before-fold.md).

**Cost.** One more sync of a directory per fold.
