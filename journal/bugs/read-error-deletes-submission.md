# A read error deleted a saved submission

**Found by:** a model tester, by reading.

**Symptom:** A submission that could not be read at a restart was skipped and removed, and with it the way to its receipt.

**Cause:** Every error counted as corruption.

**Fix:** Only a file whose checksum or encoding is wrong is skipped. Any other stays until a later call.

**Test:** `stored_outcomes::a_submission_that_cannot_be_read_is_kept_and_completed_later` in the client's tests.

**Cost:** Not measured.
