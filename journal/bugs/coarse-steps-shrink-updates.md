# `coordinate_bound` or `scale` left a tenth of an update that was inside both bounds

- **Found by** a model tester.
- **Symptom.** With `coordinate_bound = 1`, `bits = 8` and 500,000 parameters, the model took 10% of each update.
- **Cause.** The scale was fixed, so the L2 bound fell to 40 steps. Rounding a dense update needs about `sqrt(d)`.
- **Fix.** The scale follows the L2 bound below `coordinate_bound`, and `bits` is raised as far as needed. With `scale`, the adaptive bound stays at `sqrt(d)` steps, and a fixed one below that is refused.
- **Rejected.** The floor of `sqrt(d)` steps for `coordinate_bound` too: it would have made the bound 28 times the honest norm.
- **Test.** `dense_update_inside_both_bounds_is_not_shrunk`, `scale_that_is_too_coarse_for_the_l2_bound_is_refused`.
- **Cost.** More bits per coordinate for such settings. At exactly `sqrt(d)` steps, a dense update above 85% of the bound still loses up to 15%.
