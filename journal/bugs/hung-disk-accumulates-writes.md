# A hung disk accumulates writes

Found by a model tester. A follower whose syncs hung gained two threads and one sum in memory for every fold: 255 threads and 261 MiB after 11 rounds of 300,000 parameters, against 30 and 115 on the others.

**Cause.** The leader asks every member for each fold. A newer request cancelled an older one only before its write, and nothing limited the writes in progress.

**Fix.** Four writes of blobs run at once. A further one waits without a thread, for as long as its caller waits for it, and a waiting fold gives way to a newer one.

**Tried first.** A limit on the writes that peers request: the coordinator's own three results of each round still piled up. A test that counted the index entries of folds passed without the fix, since the log's
progress deletes them; it counts the hung threads instead.

**Test.** `receipts::coordinator_whose_disk_hangs_keeps_few_folds_waiting`. Without the fix, 31 writes hang.

**Cost.** Not measured by itself.
