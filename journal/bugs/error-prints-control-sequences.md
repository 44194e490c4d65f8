# A damaged model file put control sequences on the terminal

**Found by:** a model tester.

**Symptom:** `submit` and `load-model` printed a tensor's raw name.

**Cause:** The error of the safetensors library quotes the header, and only the project's own messages were escaped.

**Fix:** The command line escapes every error that it prints.

**Test:** `output::tests::an_error_keeps_its_lines_and_has_no_control_sequence`.

**Cost:** Not measured.
