# A reader could download any model whose hash it knew

- **Found by:** a model's review of the roles.
- **Cause:** Blobs were served by their hashes to every key that may read the task. Only the secrecy of the hashes kept a reader from other models, aggregates and lists of participants.
- **Fix:** A coordinator serves a reader only promoted models, also while it is suspended. Ingest nodes know no roles, so the leader leaves readers out of the keys that they admit, and no reader is sent to one.
- **Test:** `reader_downloads_no_model_but_a_promoted_one_even_with_its_hash`.
- **Cost:** Readers download from the coordinators alone.
