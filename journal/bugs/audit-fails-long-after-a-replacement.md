# Every audit failed from the 99th round after a replacement in a paused cluster

- **Found by:** a model tester.
- **How it showed:** `audit verify`, `verify-export` and `verify-archive` reported "replaced the model, but no order asks for that replacement", for good.
- **Cause:** The verifier took the last certificate before the replacement as the last ended round. An excerpt omits that one once it has left the last 100.
- **Fix:** The replacement's own round says which round had ended. Bundles keep their contents, so the stored ones verify.
- **Test:** `followers::audit_passes_100_rounds_after_a_replacement_in_a_paused_cluster`.
- **Cost:** None.
