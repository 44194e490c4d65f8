# An unquoted comma made `set-sizes` sign a wrong size

**Found by:** a model tester.

**Symptom:** With an optional last column, `1,60,000.00` signed 60, and `1,First Bank, Inc.,12,60000` signed 12.

**Cause:** The surplus cell fitted into the empty column. The check for a split size knew no decimals, and nothing checked for a split name.

**Fix:** Both rows are refused with their line. Refusing all rows of unequal length was rejected, since hand-typed tables omit empty comments.

**Test:** `sizes_file::tests::invalid_or_ambiguous_cell_is_named_with_its_line`.

**Cost:** Some valid tables are refused.

## Open

A valid row such as `1,First,n/a,60000,12` is refused too, if another row has a number in its third column and none after the size. The message names the remedy: remove the column after `size`. `known_issue_column_of_text_and_numbers_is_accepted` shows it.

**Failed attempt** (f04354d): rows of equal length counted as shifted only with a space after the comma. A model tester's unquoted `First Co.,Ltd.` then signed 12 instead of 60,000. Both rows have the same form, so both are refused.
