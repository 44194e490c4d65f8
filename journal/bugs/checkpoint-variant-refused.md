# The index of a checkpoint's variant was refused

**Found by:** a model tester.

**Symptom:** `model.safetensors.index.fp16.json` was "invalid safetensors".

**Cause:** An index was recognized by the suffix `.index.json`.

**Fix:** The variant may stand between the two parts.

**Test:** `an_index_gives_all_shards_and_a_shard_is_refused` in `crates/proofgate/src/checkpoint.rs`.

**Cost:** Not measured.
