# A bank that was revoked while it awaited the end of a round got no reason

**Found by:** a model tester.

**Symptom:** Its loop raised a plain `PermissionDenied`, without `revoked_bank` or a signed refusal.

**Cause:** Only the wait for the next round explained a denial.

**Fix:** The wait for a certificate does so too. `submit --wait` still exits with 1, because its update has a receipt.

**Test:** `bank_answers::a_bank_that_is_revoked_before_the_end_of_its_round_gets_the_reason` in the tests of operations.

**Cost:** Not measured.
