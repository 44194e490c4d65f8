# A revoked bank that had ever submitted never got `revoked_bank`

**Found by:** a model tester.

**Symptom:** The command exited with 1 without JSON, and Python said that a receipted update "may still be accepted".

**Cause:** Every saved submission counted as undecided.

**Fix:** A denial first completes the saved submissions that have no stored outcome, and is then explained.

**Test:** `repeated_submit::the_receipt_is_returned_after_its_round_and_to_a_revoked_bank` in the tests of operations.

**Cost:** Not measured.
