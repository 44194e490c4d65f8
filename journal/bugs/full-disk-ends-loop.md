# A disk that was full for a moment ended the bank's loop

**Found by:** a model tester.

**Symptom:** `iterate_rounds` raised for `chain.bin`, and `doctor` approved a disk that could not hold a submission.

**Cause:** Every failure of a file was propagated, and `doctor` wrote one byte.

**Fix:** The loop logs such a failure, keeps the saved submission and goes on; only `submit` raises. `doctor` writes a file of the body's length.

**Test:** `stored_outcomes::files_that_cannot_be_written_do_not_end_the_loop` in the client's tests. Also `doctor::doctor_tries_every_node_and_names_the_problems_of_a_host_and_its_key`.

**Cost:** Not measured.
