# The age of an alarm froze when its node stopped

- **Found by:** a model tester.
- **How it showed:** 30 s after the stop, the alarm was still "3 s ago".
- **Cause:** The leader repeated the alarms of the last heartbeat unchanged.
- **Fix:** It adds the node's silence, and drops an alarm after 15 minutes.
- **Test:** `stall_reports::alarm_of_a_stopped_node_grows_older_and_a_newcomer_raises_none`.
- **Cost:** None.
- **Found again** by a model tester: without a leader, a coordinator repeated the ages in its last view. It now adds the age of that view (`alarm_of_another_node_grows_older_without_a_leader`).
