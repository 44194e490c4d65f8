# `propose`, `approve`, `pending` and `keys` timed out on slow links, and installed no renewal

- **Found by:** a model tester. With 5 MB of attachments and 1 Mbit/s, all four failed after 120 s. An admin who ran only these was locked out when its certificate expired, although a renewal was published.
- **Cause:** They call all coordinators through `call_all`, which had a fixed timeout and lacked the check for renewals of the other calls.
- **Fix:** `call_all` goes on while its requests or responses keep the link busy, and starts the check.
- **Tests:** `chain_of_orders_may_take_longer_than_the_request_timeout`, `operator_that_only_lists_proposals_installs_its_renewal`.
- **Cost:** None. Each command still receives the chain from every coordinator.
