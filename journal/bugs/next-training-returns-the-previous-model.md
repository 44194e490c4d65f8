# A bank's next training returned the previous model

**Found by:** a model tester.

**Symptom:** `answer --trees` at once wrote the model of the last training and exited with 0, and the new training got no answer.

**Cause:** Two waiting commands, or a plain `resume`, opened a round after the end of a training. Every later round counted as asking that training.

**Fix:** A round asks nothing once the certificates have all sums of its training. A command resumes with [an order that names its round](../query-orders.md), and the next query ends a surplus round. An auditor's command, which failed where it could not resume, now waits.

**Cost:** after an abort, a bank lists the training's certificates in each round beyond the planned ones.

**Test:** `test_a_round_after_the_end_of_a_training_asks_nothing` in `python/tests/test_query_rounds.py`; `auditor_waits_for_a_training_that_it_cannot_resume` in `crates/proofgate/tests/operations/trees.rs`.
