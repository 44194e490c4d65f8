# A hacked coordinator could fill the others' memory and disks with log entries

- **Found by:** models' reviews of the eviction.
- **How it showed:** A follower stored any number of commands of 6.6 MB that change nothing, committed or not.
- **Cause:** The log was compacted after a round or after 200,000 entries, whatever their size, and uncommitted entries never are.
- **Fix:** A log of over 128 MiB is replaced by a snapshot, during a round too. One of over 512 MiB takes no entry until it is compacted; heartbeats still commit what it holds. Truncated entries count until the next purge, since the file keeps them.
- **Rejected:** A budget per round. The log of an honest round grows with the time for which it is stalled.
- **Test:** `log_is_compacted_if_entries_are_committed_and_takes_no_more_otherwise`.
- **Cost:** Each entry is measured once. A follower that lags at such a compaction needs a snapshot.
