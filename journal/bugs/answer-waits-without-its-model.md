# `proofgate answer` waited for ever without `--model`

**Found by:** a model that followed the documentation.

**Symptom:** With a file of scores and no `--model`, the command skipped the evaluation with a warning, and waited for statistics.

**Cause:** It skips the queries of other kinds, so that one command per kind can wait.

**Fix:** If the file has the columns of the open evaluation or training, the command fails and names the missing option.

**Cost:** a command that waits for statistics on a file with `label` and `score` ends at an evaluation.

**Test:** `test_the_command_names_the_option_that_an_evaluation_needs` in `python/tests/test_query_data.py`.
