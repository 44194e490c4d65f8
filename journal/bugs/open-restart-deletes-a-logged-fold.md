# Open: after a restart, a logged fold could count as abandoned

- **Found by** a model tester's reading of [an earlier fix](unlogged-folds-fill-the-disk.md). Only the deletion of an unlogged fold of the earlier process was reproduced.
- **Cause.** A coordinator keeps the logged fold, the base and the two latest ones. After a restart, their order is that of the directory, and after a power loss the applied log may end before the logged fold.
  A request without that fold as its base, which only a recount is, could then delete it. Receipts would be lost only if that happened at every holder, the recount failed and a body was lost.
- **Ruled out.** A new leader applies the whole log before its first fold, so it never names an outdated base.
- **Tried, and undone** (`3986674`). Keeping the folds of earlier processes until the log has a larger one. While no majority could write, six restarts left 12 of them on a tester's small disk. The round then stayed stalled.
- **Test.** `known_issue_folds_from_before_a_power_loss_are_kept_until_the_log_supersedes_them`.
