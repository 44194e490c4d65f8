# A coordinator started on another cluster's data

- **Found by:** a model tester.
- **How it showed:** With the data directory of a cluster that had had an eviction, it moved the log aside, founded one on the foreign state and served foreign rounds.
- **Cause:** The files `restart` and `suspended-state` were used before the log, whose cluster id was the only one checked.
- **Fix:** Both are checked when they are loaded, which is before anything else opens the data directory.
- **Test:** `departures::coordinator_refuses_the_restart_of_another_cluster`, and `..._the_suspended_state_...`.
- **Cost:** The state of the latest eviction is decoded at each start.
