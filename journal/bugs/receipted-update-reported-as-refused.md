# A bank with a receipt was told that its submission was refused

**Found by:** a model tester.

**Symptom:** A daily job logged "the resumed submission was refused: expired", and saved a signed refusal of an update that is in the model. After an eviction, a resend could get `round_aborted`.

**Cause:** The last submission stays on disk, and was sent again without a look at the stored outcome.

**Fix:** A stored receipt or signed refusal is the answer. A refusal of the key is not, since the submission can be accepted under a rotated one. `send_with_options` still asks the service, for the simulation.

**Test:** `stored_outcomes::a_receipt_is_the_answer_after_the_service_has_forgotten_it` in the client's tests. Also `a_signed_refusal_is_the_answer_without_a_second_commitment`.

**Cost:** Not measured.
