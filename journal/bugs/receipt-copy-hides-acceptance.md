# An unwritable `--receipt` hid the acceptance

**Found by:** a model tester.

**Symptom:** `submit` exited with "cannot write" and printed no outcome, although the update was accepted.

**Cause:** The copy preceded the output.

**Fix:** The outcome is printed with the path of the stored receipt. The command still exits with status 1, and its error says that the update is accepted.

**Test:** `repeated_submit::the_acceptance_is_reported_although_the_receipt_cannot_be_copied` in the tests of operations.

**Cost:** Not measured.
