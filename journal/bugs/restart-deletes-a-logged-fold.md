# A logged fold could count as abandoned

- **Found by** a model tester's reading of [an earlier fix](unlogged-folds-fill-the-disk.md).
- **Cause.** A coordinator keeps the logged fold, the base and the two latest ones. It took "logged" from its applied state, which may end before that entry after a power loss, or whenever it applies slowly.
  A request without that fold as its base, which only a recount is, then deleted it. Receipts would be lost only if that happened at every holder, the recount failed and a body was lost.
- **Ruled out.** A new leader applies the whole log before its first fold, so it never names an outdated base.
- **Tried, and undone** (`3986674`). Keeping the folds of earlier processes until the log has a larger one. While no majority could write, six restarts left 12 of them on a tester's small disk. The round then stayed stalled.
- **Rejected.** One read barrier per process, before its first fold. It delays that fold, and leaves the case without a restart, which the test shows.
- **Fix.** A coordinator lists the folds that seem abandoned. If there are any, it passes a read barrier, and deletes only those that the log still does not name. If the barrier fails, it refuses the new fold, so the disk stays bounded. The decision is `recovery::FoldRetention` in the core.
- **Cost.** None while folds reach the log, since nothing then seems abandoned. Otherwise one barrier per fold.
- **Tests.** `logged_fold_survives_recounts_while_the_applied_state_lags` on real processes, and 500 seeds of lag and power losses in `logged_fold_is_never_deleted_and_unlogged_ones_are_bounded`. The earlier expected failure demanded that all folds of an earlier process be kept, which is the undone attempt.
