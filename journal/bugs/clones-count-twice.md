# The clones of a tied tensor counted twice in the norm

- **Found by:** a model's [use of the package](../user-check.md).
- **How it shows:** If the initial model's file stores a tied tensor as two clones, they stay equal, but an update's norm counts both. The adaptive bound follows that norm, and a fixed one clips earlier.
- **Cause:** Such a file equals one with two layers that start equal, and must diverge.
- **Fix:** The operator declares the copy as `tied:SOURCE`. Undeclared clones still count twice.
- **Rejected:** Each rule that infers a tie from the values, and refusing equal tensors: the layers of `nn.TransformerEncoder` start as copies.
- **Test:** `clones_that_are_declared_tied_count_once_in_the_norm`.
