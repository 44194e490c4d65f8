# One bank's three headers counted as a shared outage

- **Found by** a model tester.
- **Symptom.** One bank started three uploads at one node and fell silent. It got the whole body window twice, and `uploads_silent` blamed the node's network.
- **Cause.** The threshold of three banks was compared with a count of submissions, and a bank may have three. A node's count of completed uploads also rose with each
  repeated upload, so one bank could hide a real outage.
- **Fix.** Both count banks; a node counts a bank's completed upload once per round.
- **Tests.** `three_silent_uploads_of_one_bank_are_no_shared_outage`, `repeated_upload_counts_once_per_bank_and_round`.
- **The tester's case** expects the short wait for a silent bank, which is no longer the default. A copy with `silence_timeout = "1s"` and the same limits passes.
- **Cost.** Not measured.
