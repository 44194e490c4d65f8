# Raising `class_floor` made every export invalid

- **Found by** a model tester.
- **Symptom.** After the documented steps, `audit verify-export` stopped at the first earlier round with "class_floor of the round is 3".
- **Cause.** It audited every round against the current floor.
- **Fix.** If the operators' latest sizes meet the floor, or are removed, an earlier round is audited against its own floor and named in the output. `audit verify` follows the same rule, with the orders in the bundle. A bundle from before the new sizes equals one of a cluster that has ignored the floor, so it must be fetched again, or verified with its export.
- **Test.** The last steps of the test of `set-sizes` in `crates/proofgate/tests/operations/sizes.rs`.
- **Cost.** Not measured.
