# A restore dropped a model that awaited the end of a round

- **Found by:** a model tester, with real processes.
- **How it shows:** `operator load-model NEW --after-current-round` prints "ordered". An `operator export` in that round exits with status 0, and `audit verify-export` lists nothing as missing. The export has the order, but not its model. `operator restore` loads the old model and exits with status 0, without naming the order. An export after that round restores the new model.
- **Cause:** `export_rounds` takes only the models of certified replacements, and `read_restore_point` ignores a pending one.
- **Fix:** The export stores that model as `models/order-INDEX.*`, and `verify-export` checks it against the order. `operator restore` loads it, and refuses if it is missing or damaged, unless `--round` selects a certified model. The name has the order's index, so a later export never mistakes the file for that of another order.
- **Test:** `restore_loads_a_model_that_awaits_the_end_of_a_round`.
- **Cost:** One more model in an export that is made while such an order waits.
