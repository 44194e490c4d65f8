# Shifts in opposite directions cancelled their support

- **Found by** a model tester, in the first version of [levels](../statistics-levels.md).
- **Symptom.** If six banks raised a mean by 10 deviations and four lowered it by 10, the model did not get their mean.
- **Cause.** Support was the absolute value of a signed sum, here 0.2.
- **Fix.** Each level of a shift but the first also has its absolute value as a code, and those give the support.
- **Rejected,** on paper. An absolute code for the first level too: ordinary noise would then admit the second level, and with it 4 times an attacker's shift.
- **Test.** `far_shifts_in_opposite_directions_have_the_plain_mean`.
- **Cost.** 73 codes per channel instead of 56.
