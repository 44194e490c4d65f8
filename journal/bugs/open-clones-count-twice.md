# Open: the clones of a tied tensor count twice in the norm

- **Found by:** a model's [use of the package](../user-check.md).
- **How it shows:** If the initial model's file stores a tied tensor as two clones, they stay equal, but an update's norm counts both. The adaptive bound follows that norm, and a fixed one clips earlier.
- **Cause:** Such a file equals one with two layers that start equal, and must diverge.
- **Rejected:** [Each rule](../model-files.md) that infers a tie from the values.
- **Test:** `known_issue_clones_of_a_tied_tensor_count_once_in_the_norm`.
