# A request for an expired blob timed out while a node was down

- **Found by** three model testers.
- **Symptom.** With one node down, `model get`, `rollback`, `export` and a bank that had skipped rounds waited for `timeouts.request` on an expired blob.
- **Cause.** "Not found" was final only if it was the *last* error of a pass, and dead nodes are asked last. Conversely, one ingest node with a stale view could end a download.
- **Fix.** It is final once a majority of coordinators has said so, and no other source is delivering. A download always includes the coordinators among its sources, and goes on
  when no majority can name new ones.
- **Test.** `an_export_follows_changed_settings_while_a_node_is_down`.
- **Cost.** Not measured.
