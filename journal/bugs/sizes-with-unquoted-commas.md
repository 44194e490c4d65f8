# An unquoted comma made `set-sizes` sign a wrong size

**Found by:** a model tester.

**Symptom:** With an optional last column, `1,60,000.00` signed 60, and `1,First Bank, Inc.,12,60000` signed 12.

**Cause:** The surplus cell fitted into the empty column. The check for a split size knew no decimals, and nothing checked for a split name.

**Fix:** Both rows are refused with their line. Refusing all rows of unequal length was rejected, since hand-typed tables omit empty comments.

**Test:** `sizes_file::tests::invalid_or_ambiguous_cell_is_named_with_its_line`.
