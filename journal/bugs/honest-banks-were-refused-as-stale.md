# Every honest bank was refused as stale after a temporary shift of the data

- **Found by:** a model tester.
- **How it showed:** Four banks fitted a logistic regression from each round's model. The labels followed another pattern in rounds 4 and 5. From round 6 on, training led back toward the model after round 3, so `submit` refused all four, and round after round was aborted.
- **Cause:** The [check for stale arrays](stale-module-undoes-later-rounds.md#arrays-that-are-much-closer-to-an-earlier-model) refused by distance, which cannot tell a recovery from a stale start. Its errors hit all banks at once.
- **Fix:** The refusal is withdrawn, with the argument `base` that overruled it. Such arrays get a warning. Tensors that a load has filled from another model, and arrays of a process that has read only other models, are still refused.
- **Rejected, on paper:**
  - A lower ratio. Convex training returns arbitrarily close.
  - Refusing once per model. That still aborts a round, and refuses an honest minority for good.
  - Refusing values that equal an earlier model's in every bit. Dense training leaves none, and a bank that rounds its weights to a fixed grid has them honestly.
- **Cost:** New arrays that were trained from an earlier model get a receipt again, as in release 0.5.
- **Test:** `test_arrays_that_are_much_closer_to_an_earlier_model_pass_with_a_warning`.
