# The clones of a tied tensor counted twice in the norm

- **Found by:** a model's [use of the package](../user-check.md).
- **How it shows:** If the initial model's file stores a tied tensor as two clones, they stay equal, but an update's norm counts both. The adaptive bound follows that norm, and a fixed one clips earlier.
- **Cause:** Such a file equals one with two layers that start equal, and must diverge.
- **Fix:** The operator declares the copy as `tied:SOURCE`. Undeclared clones still count twice.
- **Rejected:** Each rule that infers a tie from the values, and refusing equal tensors: the layers of `nn.TransformerEncoder` start as copies.
- **Test:** `clones_that_are_declared_tied_count_once_in_the_norm`.

## Why undeclared clones stay so

Take a module whose two layers share one matrix, and one whose second layer is a `deepcopy` of its first. With the same initial values, their files with cloned tensors have the same bytes. The first needs one tensor, and the second two, so every rule on the file is wrong
for one of them. Refusing both would refuse each `nn.TransformerEncoder`. A module shows its ties, and `write_initial_model` uses them.

A bank knows its ties, but cannot count the tensor once: the proof bounds the norm of all coordinates, and with an update of only one clone, the published clones would differ. The receipt's `clipping` shows the norm that counted.

`load_into` warns such a bank once, and names the missing declaration (`test_a_module_that_ties_undeclared_clones_names_the_missing_role`). The norm still counts both.
