# A copy in the compact step erased a remainder

- **Found by** a model tester, in [the fix for equal tensors](compact-step-separates-equal-tensors.md).
- **Symptom.** One of two zero tensors was trained by less than half a unit, and then neither. That update was lost, or both got it.
- **Cause.** Tensors counted as copies if their values and sums were equal, whatever earlier rounds had left in the optimizer state.
- **Fix.** Their remainders and moments must be equal too.
- **Test.** `equal_tensors_with_different_remainders_are_not_copied`.
- **Cost.** Not measured.
