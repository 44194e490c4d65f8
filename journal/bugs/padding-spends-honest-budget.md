# A hacked holder could spend an honest ingest node's budget

- **Found by:** a model's review of the eviction, by reading.
- **Cause:** An honest node logged its partner's statements at its own cost, up to 256 KiB per body against a budget of 32 KiB per bank. `batch_budget` then named the honest node.
- **Fix:** A node leaves out evidence that takes a batch over 32 KiB per body. The leader leases those submissions, as it does if a verdict is withheld.
- **Rejected:** Charging each statement to its signer. A hacked ingest node can have an honest key holder sign any number of checks, and would so get that one named.
- **Limit:** A holder's report, of at most 32 KiB, is always logged. A node that takes nearly all bodies of thousands of banks, or several bodies of each of many colluding banks, can still reach its budget.
- **Test:** `batches::padded_statements_of_another_node_do_not_spend_the_senders_budget`. It replaces a test that required padded evidence to be logged; `merged_batches_cannot_exceed_their_limit` keeps the other half of that.
- **Cost:** None without padding.
