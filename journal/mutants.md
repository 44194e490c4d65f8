# Mutants of the verification code

## Problem

In 0.1, 42 of 212 checks could be removed without a test failing. Tests were added for them, and `scripts/mutate.sh` was written, but it had run to its end only for the proof crate ([segments.md](segments.md#mutants)).

## Checks removed one at a time

cargo-mutants changes operators and return values. It does not drop one term of a tuple or weaken a hash, so the reported faults were applied by a script, one at a time: 6 in the proof, 4 in the core, 24 in the
bank's checks and 10 in the audit's. Each of the 44 failed a test of behavior; frozen vectors were left out.

## cargo-mutants 27.1

| Scope | Mutants | Do not compile | Caught or timed out | Survived | After new tests |
|---|---|---|---|---|---|
| `core` | 199 | 33 | 140 | 26 | 1 |
| `client` | 140 | 30 | 98 | 12 | 6 |
| `audit` | 34 | 4 | 30 | 0 | 0 |

The last column is from a second run over the functions that had a survivor.

| Survivors | Cause | Result |
|---|---|---|
| 14 in `round_orders` | Only the audit and one upgrade test reached it. Nothing pinned the round of an upgrade, the model of round 1, a rotated key or the signer of an abort at this level | `scenarios::round_orders` |
| 8 in `get_limits` | The bank and the check call the same function, so a constant passed | The limits are compared with the plan |
| `get_reason`, and two committee changes for one round | No test in the scope | One assertion each |
| A certificate with other signers than the verified one | The mock always signed with the same two keys | A case in `wrong_rounds` |
| 5 in the handling of a denial | Only cluster tests reached them | Three tests in `wrong_outcomes` |
| The capacity of the signature cache; storing an equal head again | Equivalent | `scripts/equivalent-mutants/` |
| 5 in `has_small_body`, `skip_preferred_coordinator` and `log_header` | They choose a node or a wait, and verify nothing | Excluded. The tool lists two of them all the same |

## Not covered

The script does not mutate the evidence of commands, the check of snapshots or the signer. The signer has its own mutations in the simulation ([signer.md](signer.md)); the other two have the forgeries of
`scenarios::evidence` and `scenarios::snapshots`, whose completeness nobody has measured.
