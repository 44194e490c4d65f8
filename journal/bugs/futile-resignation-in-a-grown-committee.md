# A leader of five resigned although the others could elect nobody

- **Found by:** a model tester. In a committee grown to 5, short partitions stalled the healed cluster for 11 to 22 s in 4 of 10 trials, each after a resignation. With four members, none of 7 did.
- **Cause:** A slow leader resigned if a majority was healthy, but the reserved vote makes an election need 4 of 5.
- **Fix:** It counts Raft's quorum.
- **Test:** `slow_leader_stays_while_the_healthy_voters_are_a_majority_but_no_quorum`.
