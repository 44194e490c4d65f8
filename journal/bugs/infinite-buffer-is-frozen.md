# A running minimum that started at infinity was silently frozen

- **Found by:** a model tester.
- **How it showed:** After quantization-aware training, the published model had a squared error of 1.3 to 1.6, and the only bank's module 0.011.
- **Cause:** Import takes a buffer with an infinite value for a mask, and `submit` ignored the changes of a module's frozen tensors.
- **Fix:** `submit` refuses a change of a frozen vector or scalar that is infinite in the model, through every interface of the package.
- **Rejected, on paper:** Refusing such a buffer in `write_initial_model`. A constant `-inf` for `masked_fill` has the same bytes.
- **Test:** `test_a_running_minimum_that_starts_at_infinity_is_not_taken_for_a_mask`.
