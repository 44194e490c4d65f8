# `proofgate answer` dropped rows of a CSV file

**Found by:** a model tester.

**Symptom:** One unclosed quotation mark gave a count of 30 for 3,000, with exit status 0. The empty cells of a single column were not counted, and `NaN` among texts was `other`.

**Cause:** The `csv` crate has no strict mode: it ends a quotation at the next quotation mark or at the end of the file, and skips empty lines.

**Fix:** `records_file.rs` checks that a cell with a line break stands in the file exactly as it would be quoted, and counts the empty lines of a single column. It takes the usual spellings of a missing value, semicolons, tabs, decimal commas and UTF-16, and refuses a number that could have either mark. The command prints its row count. Of 70 saved forms of one table, a row of totals was then the only one to change a mean without an error, and is refused. `Web` for the category `web` is `other`, and a row of empty cells is a record, as in pandas.

**Rejected:** refusing an unlisted `NA` as ambiguous. The admins choose the list, so a refusal would tell them for free whether a bank has such a record.

**Cost:** the text `NA` counts as missing unless the query lists it.

**Test:** the tests of `crates/proofgate/src/records_file.rs`, and `test_the_command_reads_every_row_or_names_the_line` in `python/tests/test_query_data.py`.
