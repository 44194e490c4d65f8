# `skip` was ignored for tensors that Transformers renames

**Found by:** a model tester.

**Symptom:** With a checkpoint of GPT-NeoX as the model, `skip=["lm_head.*"]` overwrote the bank's head, and submitted it.

**Cause:** The patterns were compared with the names after the conversion to the checkpoint's form.

**Fix:** They are also compared with the module's own names. A stored tensor that is only partly made of skipped ones is refused.

**Test:** `test_skip_applies_to_the_names_in_the_module` in `python/tests/test_checkpoints.py`.

**Cost:** Not measured.
