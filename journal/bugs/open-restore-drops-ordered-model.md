# Open: a restore drops a model that awaits the end of a round

- **Found by:** a model tester, with real processes.
- **How it shows:** `operator load-model NEW --after-current-round` prints "ordered". An `operator export` in that round exits with status 0, and `audit verify-export` lists nothing as missing. The export has the order, but not its model. `operator restore` loads the old model and exits with status 0, without naming the order. An export after that round restores the new model.
- **Cause:** `export_rounds` takes only the models of certified replacements, and `read_restore_point` ignores a pending one.
- **Fix, not tried yet:** Export the model of a pending order, and have `operator restore` load it, or at least name the order and the model's hash.
- **Test:** `known_issue_restore_loads_or_names_a_model_that_awaits_the_end_of_a_round`. Its control restores an export that is taken after the round.
