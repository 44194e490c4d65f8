# A holder with hung reads got the timeout of a thin link

- **Found by:** a model tester. It was a regression of the fix for [thin links](open-thin-links-stall-a-round.md).
- **How it showed:** A cut link made two folds time out. Each holder whose reads then hung delayed all receipts by 37 s, at 500,000 parameters. With two such holders, the round ended 74 s after its deadline.
- **Cause:** One timeout covered the holder's reads and the transfer, and after two timeouts it allows for 1 Mbit/s.
- **First fix:** The holder failed a range once one read has lasted 3 s, or twice its longest read of that round. An abandoned read counts when it ends, so a disk that is only slow passes the next attempt.
  The tester's script now ends after 6.1 s in both of two runs. With one hung holder it took 1.9 and 3.0 s, but no later fold used that holder.
- **Considered, not tried:** Extending the coordinators' timeout only while bytes arrive. They would need a new field to know when, and a full link can starve one connection for seconds.
- **Cost:** A disk that stalls once for 3 s fails its fold, even if that had more time. Banks whose bodies have no other holder are then asked to upload again.

## A regression

A model tester showed a regression of this fix. With reads of 6 s at all seven ingest nodes, a round ended 26 to 53 s after its deadline, instead of 17 to 18 s. No bank was refused, and three ingest nodes showed no difference.
Each holder measures its own reads anew in each round, and the leader prefers the holder with the fewest failures. So the fold fails once at each.

## The fix

Both timeouts are gone. A fold that is overdue [runs on beside its replacement](../pipelined-folds.md), so a hung read costs one hedge delay, and slow reads cost only their own time. The tester's scripts were not run again.

**Tests:** `folding::slow_fold_is_never_restarted` and `folds::coordinator_names_a_holder_whose_read_hangs_and_the_fold_is_replaced`.
