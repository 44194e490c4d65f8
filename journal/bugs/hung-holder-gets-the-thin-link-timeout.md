# A holder with hung reads got the timeout of a thin link

- **Found by:** a model tester. It was a regression of the fix for [thin links](open-thin-links-stall-a-round.md).
- **How it showed:** A cut link made two folds time out. Each holder whose reads then hung delayed all receipts by 37 s, at 500,000 parameters. With two such holders, the round ended 74 s after its deadline.
- **Cause:** One timeout covered the holder's reads and the transfer, and after two timeouts it allows for 1 Mbit/s.
- **Fix:** The holder fails a range once one read has lasted 3 s, or twice its longest read of that round. An abandoned read counts when it ends, so a disk that is only slow passes the next attempt.
  The tester's script now ends after 6.1 s in both of two runs. With one hung holder it took 1.9 and 3.0 s, but no later fold used that holder.
- **Considered, not tried:** Extending the coordinators' timeout only while bytes arrive. They would need a new field to know when, and a full link can starve one connection for seconds.
- **Tests:** `folds::holder_reports_its_hung_read_before_the_timeout_of_the_call` and `read_monitor::tests`.
- **Cost:** A disk that stalls once for 3 s fails its fold, even if that had more time. Banks whose bodies have no other holder are then asked to upload again.

## Open

A model tester showed a regression of this fix. With reads of 6 s at all seven ingest nodes, a round ended 26 to 53 s after its deadline, instead of 17 to 18 s. No bank was refused, and three ingest nodes showed no difference.
Each holder measures its own reads anew in each round, and the leader prefers the holder with the fewest failures. So the fold fails once at each.

The fix was kept, because the old bug needed only one bad disk and cost minutes with large models. No repair was tried.
`read_monitor::tests::known_issue_first_slow_read_of_a_holder_succeeds` shows the failure at one holder.
