# A restored cluster repeated the warm-up, and so discarded the momentum

- **Found by:** a model tester.
- **Symptom:** With default settings and updates of 0.01, the three steps after `operator restore` were 0.0100, against 0.0194 to 0.0198 in the old cluster. The adaptive L2 bound started at 8 again.
- **Cause:** A model's round count follows from the cluster's own certificates. In its first three rounds the default momentum is 0, which overwrites the loaded vector.
- **Fix:** After the model, `restore` orders `ContinueTraining`, with the round count, the norms behind both bounds and the step gain. They count for the initial model and its descendants, also after a rollback or a second restore.
- **Rejected:**
  - Configuring `momentum = 0.5`: an explicit value turns the step gain off for good.
  - A setting for the count: it would outlast the model.
  - A second kind of load order: every reader of the initial model would have to know both. The separate order names the model's hash, so it cannot continue another one.
- **`load-model --optimizer-state`** had the same symptom, since it states no count. Under version 4 of the rules, a model that is loaded with any optimizer state now starts at its fourth round. That needs no order and no new field: the length of the state
  is in the order or the certificate that loads it. A state from a model's first or second round gets its momentum up to two rounds early.
- **Tests:** `model_that_is_loaded_with_an_optimizer_state_keeps_its_momentum`, `prior_training_counts_until_another_model_is_loaded`, `restored_cluster_takes_the_step_that_the_lost_one_would_have`.
