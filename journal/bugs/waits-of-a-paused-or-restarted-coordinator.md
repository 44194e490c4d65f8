# Past rounds showed waits that had not happened

- **Found by:** a model tester.
- **How it showed:** One paused follower gave a round that closed in 91 ms a wait of 6 s for a leader, on every page. Restarted coordinators listed a bank first for their own outage.
- **Cause:** A coordinator takes its own silence for the leader's, and sees only the part of a close after its start. `select_delays` preferred its own record, or else the longest.
- **Fix:** The waits are those of the coordinator whose time to close is the median. A restarted one has no such time.
- **Test:** `history::tests::the_delays_are_neither_a_paused_nor_a_restarted_coordinator_s`.
- **Cost:** None.
