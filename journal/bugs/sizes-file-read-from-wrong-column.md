# `set-sizes` signed the sizes of other banks

- **Found by** a model tester.
- **Symptom.** In a table `id,bank,size`, the row number was taken for the bank. In `bank,size,comment`, the row `1,60,000` gave the size 60.
- **Cause.** The reader preferred `id` to `bank`, and noticed a split number only beyond the last column.
- **Fix.** It takes the column that holds ids, and refuses a table in which two such columns differ, two columns are named `size`, or a size and the next cell can be one number.
- **Test.** `invalid_or_ambiguous_cell_is_named_with_its_line`.
- **Cost.** Not measured.
