# A module that got an old checkpoint after `load_into` undid the later rounds

- **Found by:** a model tester.
- **How it showed:** Early stopping kept its best state across rounds, and restored round 1's in round 6. That got a receipt, and the model's distance to round 1's fell from 0.332 to 0.004.
- **Cause:** `load_state_dict` copies in place, so the tensors keep the record of the last `load_into`.
- **Fix:** The process keeps samples of its first and its last 16 submissions. A module or a `state_dict()` is refused if every value that one of them had changed recurs exactly, and 16 distinct ones do so from another start. The [warning by distance](honest-banks-were-refused-as-stale.md) now covers modules too.
- **Open:** A checkpoint that was trained further or never submitted, one of an earlier process or from over 16 submissions ago, a model with under 16 parameters or whose values have moved by less than a step of bfloat16, and plain arrays, which a deterministic solver repeats honestly.
- **Test:** `test_a_checkpoint_that_was_submitted_for_an_earlier_model_is_refused`.
