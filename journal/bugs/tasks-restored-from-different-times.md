# A restore mixed tasks from different times

- **Found by:** a model tester.
- **How it showed:** A bank that was revoked within 5 s of the loss got a receipt in the new cluster, although another task of the same archive had the order. An export that a key with `--tasks default` had updated restored a replaced promotion of another task. Every command exited with 0.
- **Cause:** Each task has its own copy of the one chain of orders, written at its own time, and no reader compared them.
- **Fix:** A reader of an archive merges all copies. An export, and an archive without `--follow`, read again what an order has outdated, and list what stays behind as a gap; `verify-export` and `restore` derive the same gap from stored exports. With `--accept-gaps`, a revocation that any copy shows is still ordered.
- **Not taken:** Cutting all copies at the shortest. A task's rounds may follow its later orders, and the cut would discard a known revocation.
- **Test:** `restores::order_that_only_another_task_shows_is_restored_or_is_a_gap`, `restores::backup_reads_a_task_again_that_an_order_has_outdated_meanwhile`.
- **Cost:** An export exits with 1 if orders outdate it in eight passes in a row. `verify-archive` can report a gap in the seconds in which a follower has written an order under one task only.
