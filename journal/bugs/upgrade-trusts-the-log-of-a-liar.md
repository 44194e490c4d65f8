# An upgrade cannot judge what a liar has logged before it

- **Found by** a reading of the changelog. It is open.
- **Symptom.** An operator's action that a leader of 0.1 has forged stays in force. A command beyond the size limits, which 0.2 has applied, is skipped on replay. Both need a coordinator
  that ran modified code.
- **Why the first has no fix.** An entry of 0.1 has no signature, so a forged one has the same bytes as an honest one. Only the operator can tell them apart, and reads the roster and the
  settings before `operator upgrade` signs them.
- **Why the second is not fixed.** 0.2 and 0.3 write the same version of the log, and an entry does not name its release. 0.2 has applied such an entry, and 0.3 has skipped it, so either
  rule replays one release's log wrongly. Applying it would also let today's leader pad the state.
- **Tests.** `known_issue_upgrade_keeps_an_action_that_a_leader_of_release_0_1_forged`, `known_issue_padded_decision_of_release_0_2_is_replayed`.
