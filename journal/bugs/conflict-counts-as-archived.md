# A write that the store had refused with 409 counted as archived

- **Found by:** a model that reviewed the use of libraries.
- **How it showed:** `archive` exited with 0, and the bucket had no model.
- **Cause:** The library reports a conflict with an unfinished write as `AlreadyExists`, like an existing object.
- **Fix:** After that error, the object must exist with the expected length.
- **Test:** `conflict_counts_as_a_write_only_if_the_object_exists`.
- **Cost:** One `HEAD` when two writers meet.
