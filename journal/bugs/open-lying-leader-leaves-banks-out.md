# Open: a lying leader can close early, leave banks out and stall

- **Found by:** a reading of the threat model.
- **How it shows:** Honest banks are refused as `late`, `body_missing`, `round_aborted` or `unverifiable`, or rounds stop, until the eviction. The leader can also make the eviction wait for a member that is down.
- **Why it stays:** The leader alone orders the log. Signers could refuse to seal before their own clocks allow it, but a leader that drops one bank's header at the right time has the same effect, and the others cannot tell that from a slow link. Ending both needs Byzantine consensus with view changes, and headers that each signer gets from the bank, in place of Raft.
- **The wait cannot be removed:** If the reports are split between two statements, the absent member and the liar may have completed either. Choosing one gives two committees in the simulation (`ConclusiveReports`, seed 219).
- **Test:** `known_issue_leader_closes_a_round_early`.
- **Checked by a model reviewer:** Both arguments hold. A follower could refuse to seal while a header that it has received is missing from the log, but the leader can log that header and refuse it as `body_missing` or `unverifiable`, which needs no evidence.
  An election against a suspected leader does not help, since Raft lets any member take a higher term. What remains is `min_participants`, the alarm `fast_clock`, and the eviction.
