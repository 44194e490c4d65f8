# An export from survivors lacked a revocation that the order records had

**Found by:** a model tester.

**Symptom:** Two of five coordinators missed a revocation, and the other three lost their data directories. `restore` enrolled the revoked key.

**Cause:** The answer to an export had only the orders of the log.

**Fix:** It has those of the order record if the log lacks one, as the answer to an eviction does.

**Test:** `export::an_export_from_survivors_has_an_order_that_no_log_has_kept` in the tests of operations.

**Cost:** Not measured.
