# `approve --export` refused a restore with a reader of one task

- **Found by:** a model tester, on real processes.
- **How it showed:** With a key that was limited to a further task, the proposal differed from the very export that it came from.
- **Cause:** A grant names a task by an alias of its id, and each plan of a restore draws new ids. The comparison ignored the ids only in the steps of a task.
- **Fix:** Both plans are compared with the tasks' names in their grants.
- **Test:** The restore of many promotions under a threshold of 2, in `restores.rs`, has such a reader.
