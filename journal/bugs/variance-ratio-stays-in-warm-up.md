# Without a report, a variance could fall to 1/256 in any round

- **Found by** a model tester.
- **Symptom.** With `statistics_bound` and `report = false`, the limit of one half never started.
- **Cause.** A profile without norms was taken for the first round of a model.
- **Fix.** Version 3 of the rules counts the model's published rounds. Aborted rounds no longer use up the warm-up either.
- **Test.** `fixed_bound_limits_a_fall_after_the_warm_up_without_a_report`, `step_gain_is_that_of_the_latest_publication_of_the_model`.
- **Cost.** None.
