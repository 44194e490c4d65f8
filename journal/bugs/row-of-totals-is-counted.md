# `proofgate answer` counted a row of totals as a record

- **Found by:** a model tester.
- **How it showed:** A last row `Total:,1000` or `Sum of amount,1000` took an exact mean from 10 to 19.8. So did `Total,1000` before a row of empty cells.
- **Cause:** The whole cell had to equal a label, and only white space could follow the row.
- **Fix:** The label may be followed by a space or a colon, and the row by empty cells.
- **Test:** `malformed_or_ambiguous_table_is_refused_with_its_cause`.
