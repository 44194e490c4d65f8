# After a restart, a logged fold could count as abandoned

- **Found by** a model tester's reading of [an earlier fix](unlogged-folds-fill-the-disk.md). The deletion was reproduced, a lost receipt was not.
- **Cause.** A coordinator keeps the logged fold, the base and the two latest ones. After a restart, their order is that of the directory, and after a power loss the applied log may end before the logged fold.
  A request without that fold as its base, which only a recount is, could then delete it. Receipts were lost only if that happened at every holder, the recount failed and a body was lost.
- **Ruled out.** A new leader applies the whole log before its first fold, so it never names an outdated base.
- **Fix.** A fold of an earlier process is deleted only when the log has a larger one, or its round has ended.
- **Test.** `power_losses::folds_from_before_a_power_loss_are_kept_until_the_log_supersedes_them`.
- **Cost.** While no majority stores folds, each restart keeps up to three further sums on the disk.
