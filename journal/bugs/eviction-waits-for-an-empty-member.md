# An eviction waited 20 s per task for a member with an empty disk

- **Found by:** a model tester, on real processes.
- **How it showed:** After two of four data directories were lost, the restart took 22 s with one further task, and 83 s with four.
- **Cause:** A member whose log lacks a task asked for a retry of `LimitSeals`, and never got that log.
- **Fix:** It answers that it has sealed nothing. The tasks also [wait together](../one-chain-of-orders.md#all-tasks-at-once).
- **Result:** The tester's case takes 1.4 s, and 1.1 s with intact disks.
- **Test:** `eviction_does_not_wait_for_a_member_whose_log_lacks_a_task`.
