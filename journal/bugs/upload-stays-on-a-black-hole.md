# Upload stays on a black hole

Open, as in 0.3. Found by a model tester. With large packets to one ingest node dropped, its banks got `body_missing` although seven nodes were reachable.

**Cause.** Each status renews the call, even one that says that no byte is arriving. The bank only reconnects to the same node.

**Failed attempts.** Both were undone, since an outage or a congestion of a shared link is more common than this fault.

1. After a pause of 1 s, a node's statuses neither delayed nor canceled the calls to others, until a byte reached it. That [broke uploads on congested links](congestion-moves-uploads-endlessly.md).
2. Only a call of which nothing had arrived counted as blocked. That still [repeated more bytes than 0.3 after an outage](outage-of-a-shared-link-moves-uploads.md). It also missed a black hole that begins during a call:
   a TLS handshake has a full-size packet too, so the replacement connection never opened.

**Not tried.** Calling a further node once the replacement connection has failed to open for several seconds while statuses still arrive.

**Test.** `bank_paths::known_issue_upload_leaves_a_path_that_drops_large_packets`. The earlier test began the black hole before the call, and passes without either attempt.
It remains as `upload_leaves_a_path_that_drops_its_request`.
