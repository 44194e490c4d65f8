# Metrics differed from their definitions

A model tester found that `upload_bytes_total` was twice what the banks had sent. Every metric was then read against docs/monitoring.md.

| Metric | Difference |
|---|---|
| `upload_bytes_total` | Counted each copy, and a bank's upload of a body that the node already had |
| `store_seconds` | Had a sample for each copy, which covers one holder, and for failures |
| `header_seconds` | Left out the queue, where the time goes under load, and had samples for refusals and failures |
| `proofs_total`, `verification_seconds` | Counted before the check, so also proofs that got no verdict, and timed the empty batch that derives a round's generators. The manual said that only dedicated verifiers count |
| `certificate_expiry_timestamp_seconds` | [Ignored intermediates](intermediate-expires-unannounced.md) |
| `node_up` | [Was 0 for a node that a new leader had not heard](new-leader-lists-nodes-as-down.md) |

The first four shared a cause: a timer that recorded when it was dropped, on every path. Each sample is now recorded where its event has happened. The other metrics matched.

**Test:** `monitoring::metrics_and_health_checks_follow_the_cluster` sums the bytes and the samples of one submission over all nodes. No test covers the queue in `header_seconds`.
