# Open: a restored cluster repeats the warm-up, and so discards the momentum

- **Found by:** a model tester.
- **How it shows:** With default settings and updates of 0.01, the three steps after `operator restore` were 0.0100, against 0.0194 to 0.0198 in the old cluster. The adaptive L2 bound started at 8 again. With an explicit `momentum`, the steps were equal.
- **Cause:** A model's round count follows from the cluster's own certificates. In its first three rounds the default momentum is 0, which overwrites the loaded vector.
- **Rejected:** Having `restore` configure `momentum = 0.5`: an explicit value turns the step gain off for good.
- **What a fix needs:** The count in the order that loads the model, which changes a signed and stored format. Not built, since the only harm is a few shorter steps.
- **Test:** `known_issue_first_round_applies_a_loaded_momentum`.
