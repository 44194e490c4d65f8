# An unquoted comma made `set-sizes` sign a wrong size

**Found by:** a model tester.

**Symptom:** With an optional last column, `1,60,000.00` signed 60, and `1,First Bank, Inc.,12,60000` signed 12.

**Cause:** The surplus cell fitted into the empty column. The check for a split size knew no decimals, and nothing checked for a split name.

**Fix:** Both rows are refused with their line. Refusing all rows of unequal length was rejected, since hand-typed tables omit empty comments.

**Regression:** Valid tables were refused if a column before the size mixed text and numbers, as in `1,First,n/a,60000,12`. Now a bank's id is never part of a name, and rows of equal length count as shifted only with a space after the comma.

**Cost:** `1,First,Inc.,12,60000` among rows of five cells is valid CSV, and is read as such.

**Tests:** `invalid_or_ambiguous_cell_is_named_with_its_line` and `spreadsheet_formats_give_the_same_sizes` in `sizes_file.rs`.
