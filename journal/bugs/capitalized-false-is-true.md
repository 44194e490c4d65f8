# `--set flag=False` was true in Python

**Found by:** a model, by reading.

**Symptom:** Banks got the text "False".

**Cause:** Every word that is no TOML value counted as a text.

**Fix:** Other spellings of `true` and `false` are refused, unless they are in double quotes.

**Test:** `second_task_trains_its_own_model_and_its_evidence_verifies_offline`.

**Cost:** None.
