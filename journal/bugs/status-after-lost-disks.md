# After two of four disks were lost, `status` promised an election

- **Found by:** a model tester.
- **How it showed:** It listed four voters that "stall until they elect" a leader, which they never can. In a quarter of the calls it showed an empty cluster instead.
- **Cause:** Only the leader's view told an empty disk from the one that votes. Without a ready coordinator, the client took the first answer.
- **Fix:** Each coordinator states its Raft id in the polls that it answers anyway. The stall counts the disks that vote. The client takes the answer with the latest round and log index.
- **Test:** `stall_reports::status_after_the_loss_of_two_of_four_disks_promises_no_election`.
- **Cost:** None.
