# Two processes shared an identity unnoticed

- **Found by:** a model tester, who started a copy of an ingest node on another port. The cluster stayed healthy, while the node's address alternated.
- **Cause:** The leader took each change of the incarnation for a restart.
- **Fix:** A restart never returns to an earlier incarnation, except through heartbeats that were in flight. After ten such switches, `CloneDetector` has the leader raise `duplicate_identity`, for any role.
- **Rejected:** Refusing one of the processes. The leader cannot know which is the stray one: after a move, it is the older.
- **Tests:** `stall_reports::two_processes_with_one_identity_raise_an_alarm`, and the detector's own for restarts.
