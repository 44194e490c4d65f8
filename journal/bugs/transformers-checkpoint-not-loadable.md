# A checkpoint of Transformers could not be loaded into the class that wrote it

**Found by:** a model tester.

**Symptom:** `load_into` refused ViT, GPT-NeoX, Mixtral, Qwen3-MoE and Marian.

**Cause:** Transformers 5 renames, splits and omits tensors when it saves them.

**Fix:** If the names do not match, the package applies Transformers' own conversion for saving to placeholders, which shows the renamed tensors, and to the indices of the others, which gives a permutation that works in both directions. Transformers' loader was not used, because it replaces the parameters that the bank's optimizer holds.

**Cost:** 4 bytes of indices for each value of a split tensor, while the round lasts.

**Test:** `python/tests/test_checkpoints.py`.
