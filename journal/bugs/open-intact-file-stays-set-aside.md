# Open: an intact file stays set aside after a wrong read

- **Found by** a model tester.
- **Symptom.** Three of three coordinators restarted, and for 12 s their reads of `blobs/` returned a flipped bit. The files were unchanged. `missing_model` followed, and outlasted another start.
- **Likely cause.** A file whose hash differs is renamed to `.corrupt`, and is not checked again. The [check after a start](corrupt-copies-count-as-stored.md) reads every retained file.
- **Not tried.** Hashing the renamed file again before the blob counts as missing.
- **Test.** None.
