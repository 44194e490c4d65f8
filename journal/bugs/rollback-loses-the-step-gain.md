# The round after a rollback lost the step gain

- **Found by** a model tester.
- **Symptom.** It had the bound of the restored round, and the learning rate 1 instead of 2.5.
- **Cause.** The search for the latest report stopped at any replacement.
- **Fix.** Version 3 of the rules continues it at the source round.
- **Test.** `step_gain_is_that_of_the_latest_publication_of_the_model`.
- **Cost.** None.
