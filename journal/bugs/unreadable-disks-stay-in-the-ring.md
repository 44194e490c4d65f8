# Nodes whose disks failed only reads kept taking bodies

- **Found by** a model tester.
- **Symptom.** With `EIO` on the reads of two ingest nodes, 2 of 6 honest banks got `body_missing` in each round. With three such nodes, a round was aborted.
- **Cause.** Only a failed write took a node out of the placement. A node reported the unreadable body as lost, and its bank uploaded it to the same pair until the window ended.
- **Fix.** Discarding a body counts as a failure of the disk.
- **Test.** `corrupt_block_is_never_returned_and_can_be_replaced`. In the tester's script, 12 of 12 submissions are now accepted.
- **Cost.** One corrupt body keeps new ones from its node for 5 s.
