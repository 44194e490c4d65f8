# A key that was revoked during `submit` got no outcome

**Found by:** a reading of the journal.

**Symptom:** The bank raised `OutcomeUnknownError`, although its update was accepted.

**Cause:** Between an acceptance and its signatures, a coordinator told a revoked key that there was no outcome.

**Fix:** It tells the bank to try again until the receipt is signed.

**Test:** `folds::bank_that_is_revoked_after_its_acceptance_gets_the_receipt` in the fault tests.

**Cost:** Not measured.
