# A new leader listed nodes as down, and an outage was charged to a bank

- **Found by:** a model tester.
- **Cause:** A new leader starts with the nodes of the previous view as suspect, and after a restart with none. The page and `node_up` showed an unlisted node as down, and a round's history kept the suspects as "down or overloaded".
  Separately, `round_stalled` summed all time without progress, and named whatever the round waited for at the tenth second.
- **Fix:** `is_node_unknown`: for `NODE_LOST_TIMEOUT` after an election, a node that the leader has not heard is unknown, unless it was down before. The status, the waits and the list of late verifiers share it.
  The driver counts the service's stall and all other stalls apart, and each raises its own alarm.
- **Rejected:** Calling every unheard node unknown makes a cluster with a dead node healthy for 3 s after each election. Naming the longest wait still charges a bank with 4 s of outage in 10.
- **Cost:** If the two kinds of stall alternate, the alarm comes up to twice as late.
- **Tests:** `outages::no_bank_is_charged_with_the_stall_of_an_outage`, `outages::new_leader_names_a_silent_node_only_once_it_has_had_time_to_call`, and `stall_reports::new_leader_lists_a_node_as_unknown_before_it_lists_it_as_down`.
