# A module of an earlier round undid the later ones

**Found by:** a model tester.

**Symptom:** A bank loaded round 1, trained for three rounds, and submitted in round 4. It got a receipt, and the weights fell from 0.3 to 0.01. `proofgate submit --base` refused the same weights.

**Cause:** `submit` subtracted the round's model from whatever it was given.

**Fix:** `load_into` records the model's hash for each trained PyTorch parameter, its storage, and each Keras variable. `submit` refuses a tensor whose last load was of another model. Copies have no such link, so they are refused if the bank has read other models, and the process has never read this one. After round 1, a module or its `state_dict()` is also refused if the process has read no model at all, as after a restart from a checkpoint.

**Failed attempt:** a record per module, with the last load found by shared memory. A load through a temporary wrapper was forgotten with the wrapper, so a right module was refused. The search also took time for each module of the process.

**Rejected:** comparing distances to the two models refuses an honest bank whose update opposes the last step. Sending the change against the old model is not "computed against this round's model".

**Limits:** a stale copy passes if the process has also read the round's model, and a plain dict also if it has read none. A module that once had `load_into`, and is later filled in another way, is refused until it gets `load_into` again.

**Tests:** `python/tests/test_provenance.py`.
