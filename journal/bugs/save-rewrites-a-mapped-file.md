# `Model.save` changed a module that was loaded from its file

**Found by:** a model tester.

**Symptom:** A module from `from_pretrained`, which maps its file, answered with other weights after another process had saved the next model. A failed write destroyed the previous model.

**Cause:** `save` and `write_initial_model` truncated the file and wrote it in place.

**Fix:** They replace a regular file atomically, with the command line's `write_output_file`.

**Cost:** The directory must be writable, and the file must not be a mount point.

**Test:** `test_saving_does_not_change_the_file_that_a_reader_has_opened` in `python/tests/test_tensors.py`.

## A file that is open for writing

Such a file was still written in place, so a model tester's `np.memmap` in mode `r+` changed.

**Failed attempt** (cd4d4a6): every mapped file was replaced. Another model tester's open temporary file then kept the first round's model, because tensors from `load_file` still mapped it.

**Rejected:** replacing the file only under a shared, writable mapping. An `np.memmap` and an open temporary file under `torch.from_file(shared=True)` each show one such mapping and one writable descriptor, and the second needs the write in place. A refusal would end that program too. Release 0.3 writes in place in both.

**Fix:** neither way is right for both, so such a file is refused, and `save` accepts a file object. An empty file is still written in place: nothing can have mapped it, and that keeps `NamedTemporaryFile` and `--output /dev/fd/3` working.

**Rejected:** reading `/proc/self/maps`. It shows no other process's mapping, and macOS lacks it.

**Cost:** a second `save` to the name of one open temporary file raises `OSError`.

**Test:** `test_saving_does_not_change_a_writable_mapping`.
