# An export hid the lost rounds of a task, and reported pruned ones

- **Found by:** a model tester, on real processes.
- **How it showed:** An order during an export made it read a task again, and exit with 0 although rounds of that task had expired since the previous export. Deleting a task's old files to free space made it exit with 1.
- **Cause:** Both checks compared with the wrong index. Lost rounds were counted from the task's own, which the first pass had just replaced. Missing files were counted from the parent's alone, which cannot tell a pruned directory from a replaced one.
- **Fix:** Lost rounds count from the parent's index, which is committed last, so an interrupted export hides none either. A file is a gap only if the task's index lacked it before the export too.
- **Tests:** `export_reports_the_lost_rounds_of_a_task_that_it_has_already_committed`, `task_cannot_be_replaced_by_an_export_with_the_same_rounds_and_fewer_files`.

## Open

If the pruned task is exported alone first, its index no longer lists the files, and the next whole export reports them once.
