# `disk_replaced` for every new coordinator, and `unreachable_from_banks` for a dead node

- **Found by:** a reading of the journal.
- **How it showed:** Both alarms sent the operator to check a disk or a firewall that was sound.
- **Cause:** A newcomer starts without a log, like a member that has lost its disk. The view has a node as up for 1.5 s after its death.
- **Fix:** A coordinator that is no founder and has never had a log raises nothing. The second alarm waits 3 s, and names only processes that are still up.
- **Test:** `stall_reports::alarm_of_a_stopped_node_grows_older_and_a_newcomer_raises_none` and `node_that_has_died_is_not_reported_as_unreachable_from_banks`.
- **Cost:** `unreachable_from_banks` comes 3 s later.
