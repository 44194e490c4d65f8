# A coordinator that started without a majority never raised `no_leader`

- **Found by:** a model tester.
- **How it showed:** Two of four coordinators came back after a power loss. The round was stalled, with no alarm.
- **Cause:** The alarm needed the round and the time of a leader's last answer, which only a leader's answer set.
- **Fix:** The silence counts from the node's start, and a coordinator takes the due round from its applied state. That covers a stall between two rounds too.
- **Test:** `stall_reports::coordinators_that_start_without_a_majority_raise_an_alarm`.
- **Cost:** None.
