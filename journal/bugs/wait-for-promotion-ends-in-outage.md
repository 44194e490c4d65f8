# `model get --wait --task` ended in an outage

**Found by:** a model tester.

**Symptom:** With a new state directory it exited after `timeouts.request`. A corrupt `task-NAME.bin`, which is only a cache, also stopped a task's start.

**Cause:** The task was selected before the loop that repeats, and an error of the cache was final.

**Fix:** `--wait` repeats the selection, and an unreadable cache is logged and replaced.

**Test:** `wait_for_a_promotion_of_a_task_begins_in_an_outage_with_a_corrupt_cache`.

**Cost:** None.
