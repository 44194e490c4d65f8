# One task without its latest model blocked the restore of every task

- **Found by:** a model tester.
- **How it showed:** No option of `restore` got past "it lacks the model of round 2".
- **Cause:** The restore read and verified all tasks as a whole.
- **Fix:** A missing model or a damaged task is a gap. With `--accept-gaps`, the task gets the latest intact model from which the missing one was trained, so never one that an order has replaced, or is left out.
- **Test:** `restores::damage_in_one_task_is_a_gap_that_stops_no_other`.
- **Cost:** None.
