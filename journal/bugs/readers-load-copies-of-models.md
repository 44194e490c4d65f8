# Readers of stored models each loaded a copy

- **Found by** two model testers.
- **Symptom.** Cancelled downloads of an earlier model aborted a coordinator in under a second. A rejoining coordinator took a healthy one to five times the size of the model.
- **Cause.** A read loaded the whole blob into a cache of at least four entries. A cancellation freed the cache's cell and the bank's permit, but not the thread that was reading. A stalled
  stream also retained its blob after the eviction.
- **Fix.** A coordinator streams a blob that is not in memory from its files, one verified chunk at a time, and no reader changes the cache. Readers share one pass that computes the
  chaining values. Blocking work holds its caller's permit. A bank's stream from memory is reset when its blob is evicted. An ingest node has no disk for blobs, so it keeps earlier ones
  in a second cache, and leaves those over 16 MiB to the coordinators.
- **Rejected.** A cache bounded by bytes: it needs a third copy of the model, and one stalled bank would block every other reader.
- **Tests.** `reads_of_a_stored_model_load_no_copy_of_it_whether_cancelled_or_not`, `unread_download_releases_its_chunks_when_they_expire`.
- **Cost.** A chunk from the disk is hashed for each reader.
