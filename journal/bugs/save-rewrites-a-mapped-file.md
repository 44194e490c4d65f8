# `Model.save` changed a module that was loaded from its file

**Found by:** a model tester.

**Symptom:** A module from `from_pretrained`, which maps its file, answered with other weights after another process had saved the next model. A failed write destroyed the previous model.

**Cause:** `save` and `write_initial_model` truncated the file and wrote it in place.

**Fix:** They replace a regular file atomically, with the command line's `write_output_file`. A file that the process has open for writing is written in place, unless it is also mapped: another model tester saw an `np.memmap` change.

**Cost:** The directory must be writable, and the file must not be a mount point.

**Test:** `test_saving_does_not_change_the_file_that_a_reader_has_opened` and `test_saving_does_not_change_a_writable_mapping` in `python/tests/test_tensors.py`.
