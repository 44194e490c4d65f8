# A genuine refusal did not verify after a replacement

**Found by:** a model tester.

**Symptom:** `refusal verify` and `receipt verify --consortium` said that the signer's key was not pinned.

**Cause:** The files had no committee changes, and a bank need not update its `consortium.toml`.

**Fix:** Both files carry the signed changes, in an optional field that earlier releases ignore.

**Test:** `stored_outcomes::the_outcomes_of_new_coordinators_are_obtained_and_verify_against_the_founders` in the client's tests.

**Cost:** Not measured.
