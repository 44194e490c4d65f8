# A task's lost signer record was created again, empty

- **Found by:** a model's review, by reading, and then shown on real processes.
- **How it showed:** With `order-record` and a task's `signer-record.ID` both missing, the task's signer started without its promises and without an alarm. It could sign twice.
- **Cause:** Only the order record told a lost record from a new task, and it is written again from the log.
- **Fix:** The default task's `signer-record` counts the tasks that have had records, in bytes that release 0.5 left zero. No record is created while the files and the order record account for fewer.
- **Not taken:** Refusing only while the order record is missing. A log that replays from its start writes an early prefix first, after which every task looks new.
- **Cost:** If both files are lost, a task that was created in the meantime counts as lost too. The coordinator must be replaced in either case.
- **Test:** `signer_record_of_a_task_that_is_lost_with_the_order_record_is_not_created_again`.
