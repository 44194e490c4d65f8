# `setup install` silently skipped the format

- **Found by:** a model tester.
- **How it showed:** With the issued files copied into the working directory, every command succeeded and no leader was ever elected.
- **Cause:** An existing `consortium.toml` was taken for an earlier run.
- **Fix:** A founder is formatted unless its identity directory has a write counter.
- **Test:** `setup::install_formats_a_founder_once_wherever_the_files_were_copied`.
- **Cost:** None.
