# A reader lost a task that was restored separately

- **Found by:** a model tester. It came with the [aliases in grants](grant-discloses-task-name.md).
- **Cause:** A restore that left out a damaged task pinned that task's old alias. The restore of the task alone gave it a new id, and ordered no grant.
- **Fix:** The restore of one task replaces its old alias in every grant of the cluster.
- **Test:** `damage_in_one_task_is_a_gap_that_stops_no_other`.

## Open

Repeating the first restore after that pins the old alias again, since `list_readers` resolves aliases only by the export's tasks. `add-operator` repairs the grant.
