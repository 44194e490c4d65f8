# `operator evict` printed "done" although another eviction had superseded it

- **Found by:** a model tester, with real processes.
- **How it showed:** Of two concurrent evictions from six coordinators, both exited with status 0. The first one's coordinator was not revoked.
- **Cause:** A member answered `InstallRestart` with success whenever it had no use for that restart, also if it had frozen for a later attempt or installed another.
- **Fix:** It succeeds only if the member runs on that very restart. Otherwise the command fails, and says to run it again.
- **Test:** `superseded_eviction_fails_and_can_be_repeated`.
- **Cost:** Of two concurrent evictions of the same coordinator, one can now fail although that coordinator is evicted.
