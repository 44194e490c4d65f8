# `sum_vectors` failed under an approval threshold above 1

**Found by:** a model that followed the documentation.

**Symptom:** The call was refused, and no command could propose a vector.

**Cause:** It gave its orders alone.

**Fix:** It proposes the query once, and its error names the proposal. The same call returns the sum after the approval.

**Cost:** none.

**Test:** `vector_is_asked_after_its_approval` in `crates/proofgate/tests/operations/queries.rs`.
