# `--output` replaced a symbolic link, and the mode of a file

**Found by:** a model tester.

**Symptom:** `model get --output current` succeeded, and the link's target kept the old model. A link to redirected standard output, as `/dev/stdout` is, became a regular file. Mode 600 became 644.

**Cause:** The check for a regular file followed the link, and the rename did not.

**Fix:** The link's target is replaced, with its mode and, where permitted, its owner.

**Failed attempt:** `canonicalize` refused a link whose target does not exist yet, and the descriptor of an unlinked file. A second model tester found that 0.3 wrote both. Once `Model.save` used the same function, an open `NamedTemporaryFile` read nothing, which broke the examples. A file that the process has open for writing is therefore written in place.

**Test:** `repeated_submit::an_output_file_keeps_its_symbolic_links_and_its_mode` in the tests of operations.

**Cost:** Not measured.
