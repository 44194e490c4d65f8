# `keep_statistics` survived `operator load-model` on three paths

**Found by:** a model tester.

**Symptom:** The statistics of the old model stayed in a second dict, in a module that got the new model from `fetch_model`, and in one whose first model came from there.

**Cause:** Only the model of a training round knew its position among the rounds. All dicts of one structure shared a history, in which the first load consumed the replacement.

**Fix:** Every model of a bank has its round, and any two are compared by the certificates between them. In the first round of a process or of a replaced model, every dict gets the published statistics. So does, later, a dict whose statistics are still those of a load before the replacement.

**Cost:** `fetch_model()` makes one more call. With `keep_statistics`, the load of a fetched model calls the service, unless the bank has joined the rounds since the previous load. The first fix did so for the model at each round's end too, as a model tester found. With `keep_statistics`, each load into a dict keeps a digest of 32 bytes.

**Test:** `python/tests/test_kept_statistics.py`.
