# Upload stays on a black hole

Found by a model tester, and present in 0.3. With large packets to one ingest node dropped, its banks got `body_missing` although seven nodes were reachable.

**Cause.** Each status renews the call, even one that says that no byte is arriving. The bank only reconnects to the same node.

**Failed attempts.** Both were undone, since an outage or a congestion of a shared link is more common than this fault.

1. After a pause of 1 s, a node's statuses neither delayed nor canceled the calls to others, until a byte reached it. That [broke uploads on congested links](congestion-moves-uploads-endlessly.md).
2. Only a call of which nothing had arrived counted as blocked. That still [repeated more bytes than 0.3 after an outage](outage-of-a-shared-link-moves-uploads.md). It also missed a black hole that begins during a call:
   a TLS handshake has a full-size packet too, so the replacement connection never opened.

**Fix.** A black hole is a path with a rate of 0, and needs no rule of its own. A pause of the bytes used to discard the samples of the rate, as an outage. Now only a pause of the statuses does.
The tester's bank got its receipt after 9.1 s, against 4.1 s without the fault.

**Cost.** The path is left only after two samples: about a fifth of the remaining time, and at least 3 s.

**Test.** `bank_paths::upload_leaves_a_path_that_drops_large_packets`. It requires the receipt within 10 s: without that limit, it passed without the fix. The earlier test began the black hole before the call, and passes without either attempt.
It remains as `upload_leaves_a_path_that_drops_its_request`.
