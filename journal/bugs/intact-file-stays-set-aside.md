# An intact file stayed set aside after a wrong read

- **Found by** a model tester.
- **Symptom.** Three of three coordinators restarted, and for 12 s their reads of `blobs/` returned a flipped bit. The files were unchanged. `missing_model` followed, and outlasted another start.
- **Cause.** A file whose hash differed was renamed to `.corrupt`, and never checked again. The [check after a start](corrupt-copies-count-as-stored.md) reads every retained file.
  Two rounds later, the collection also deleted a frozen file that was set aside, or whose trained files were set aside or misread.
- **Fix.** While a blob is missing, each read, each pass of the maintenance and each start hashes its renamed files, and renames them back if they match.
  The collection keeps a renamed frozen file until it is replaced, and all frozen files while the manifest of a model is in doubt.
  In the first version, a start hashed a corrupt frozen file once per retained model, which a second tester showed.
- **Tests.** `start_reads_a_corrupt_frozen_file_twice_at_most`, `blob_files::tests::*_recovers_an_intact_file_that_was_set_aside`, `manifest_that_is_read_with_a_wrong_bit_keeps_its_frozen_file`.
- **Cost.** A file that is really corrupt is hashed again each time, until a peer's copy replaces it or its blob expires.

## Beside a corrupt trained file

Found by a model tester. A start checked a frozen file that was set aside against one arbitrary version. If that version's trained file was corrupt, the frozen file stayed set aside. An export from the only survivor then had no model, after 3 of 14 starts.

- **Rejected.** Trying every version, which hashes a really corrupt frozen file once per retained model again.
- **Fix.** A frozen file's name is its BLAKE3 hash, so a start checks it by itself, once.
- **Test.** `start_recovers_a_frozen_file_beside_corrupt_trained_files`.
