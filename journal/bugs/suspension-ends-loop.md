# A suspended bank blamed a healthy coordinator

**Found by:** a model tester.

**Symptom:** After a suspension longer than `timeouts.request`, the loop raised at once.

**Cause:** Timeouts counted the time in which the process did not run.

**Fix:** They pass in steps of 1 s, and a step that ends over 1 s late does not count.

**Test:** `stored_outcomes::a_suspension_does_not_count_toward_a_timeout` in the client's tests.

**Cost:** Not measured.
