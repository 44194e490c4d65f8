# A refusal was never confirmed after coordinators were replaced

**Found by:** a model tester.

**Symptom:** A late bank hung in `submit`, and a restarted one joined no round for 4 minutes.

**Cause:** The bank asked only the committee that it knew for the two signatures.

**Fix:** While it waits for them, and after a failure, it asks for the round, which brings the new committee.

**Test:** `stored_outcomes::the_outcomes_of_new_coordinators_are_obtained_and_verify_against_the_founders` in the client's tests.

**Cost:** Not measured.
