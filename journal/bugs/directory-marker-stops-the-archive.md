# An empty object such as `certificates/` made an archive unreadable

- **Found by:** a model that reviewed the use of libraries.
- **How it showed:** `archive`, `verify-archive` and `salvage` failed on a key that did not exist.
- **Cause:** The library lists such a marker without its slash, and it was taken for a statement.
- **Fix:** The listing drops it.
- **Test:** `marker_of_a_directory_is_no_key`.
- **Cost:** None.
