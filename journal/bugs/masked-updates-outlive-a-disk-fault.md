# Masked updates outlived their round after a disk fault

- **Found by** a model tester.
- **Symptom.** A file of bodies whose deletion had failed once stayed until the next restart. A corrupt fold of one bank stayed for good, as `HASH.corrupt`.
- **Cause.** The body store forgot a segment before it deleted the file. No deletion of blobs included the renamed files.
- **Fix.** The store repeats the deletion at each poll of the committee. A corrupt file is deleted when its blob is.
- **Tests.** `failed_deletion_is_repeated`, `corrupt_file_is_deleted_with_its_blob`.
- **Failed attempt.** Keeping the segment listed. Each repetition counted as a failed write, so a model tester stalled a cluster with one undeletable file on each of two coordinators.
- **Cost.** `disk_error` lasts for as long as the deletion fails.
