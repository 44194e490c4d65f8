# Two of four coordinators were "ready" after an eviction

- **Found by:** a model tester.
- **How it showed:** With one seat vacant and one member down, `/readyz` was 200 and health was not `stalled`, although nothing could be signed.
- **Cause:** Readiness was Raft's quorum, and the group after an eviction has three voters.
- **Fix:** Readiness and health also need a majority of the committee's seats to be up.
- **Not taken:** A leader that stops answering without that majority: two of three voters could then no longer admit the third's new disk.
- **Test:** `stall_reports::two_of_four_seats_are_a_stall_although_raft_has_a_leader`.
- **Cost:** None.
