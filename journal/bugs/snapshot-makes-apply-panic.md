# A forged snapshot made `ClusterState::apply` panic at every start

- **Found by** a model's audit of the known risk that a panic in `apply` recurs on every replica. No such input had been known.
- **Symptom.** A lying leader sends a snapshot whose current round has its signed certificate and the phase `Open`. The check accepts it, and the next command archives the round. A header for that
  round then passes admission, and `apply` panics if no round is in progress. The snapshot and the entry are stored, so every start repeats that. Shown on the state machine, not with processes.
- **Cause.** No signature covers the phase, and the check compared it with the certificate only in archived rounds.
- **Fix.** A snapshot is refused unless the phase, the clock and the parameters of each of its rounds are consistent. A header without a round in progress changes nothing, which also covers a snapshot that 0.3 has stored.
- **Tests.** `phase_that_contradicts_the_certificate_is_refused`, `header_for_an_archived_open_round_changes_nothing`.
- **Cost.** None. A log that replayed without a panic gives the same state.

## The audit

Clippy listed each indexing, `expect`, `panic!` and unchecked arithmetic in the crates core, node, dataplane and transport. Those of `state/`, of a bank's calls and of the server step were read in their context, and the others only as single lines.

| Input | Test | Result |
|---|---|---|
| Each integer, enum and list of a snapshot, changed one at a time | `no_field_of_an_accepted_snapshot_crashes_a_replica` | Overflows in an archived round's clock and in `dismissed_abort_count`, which panic only in a debug build. Fixed. It misses the bug above, which needs two changes |
| Signed orders, headers, reports and decisions, and the leader's commands, with extreme values | `generated_commands_apply_without_a_panic` | No panic in 10,000 sequences of 150 steps |
| Any sum within the proven bounds, under any training settings that `configure` takes, for 12 rounds | `every_sum_within_the_bounds_gives_a_model_and_a_next_round` | No panic or error in 2.2 million rounds (`PROOFGATE_EXTREME_SEEDS=1000000`) |

The earlier fuzz target edits the bytes of a command, so its changes to a signed value end at the signature check.

By the code, a deposed leader's lease queue could also index past the end of a ledger that a snapshot had shortened. It now skips instead (no test).

`state/` denies indexing, `unwrap`, `expect` and `panic!` by lint. Five exceptions state why they are unreachable. The lint does not cover its callees in other modules.

**Rejected:** catching the panic and skipping the entry. The state would be half changed, and a release that fixes the panic would replay the log into another state.
