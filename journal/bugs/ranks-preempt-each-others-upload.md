# The ranks of one bank ended each other's upload

**Found by:** a model tester.

**Symptom:** Eight processes with one state directory submitted 2,000,000 weights over 4 Mbit/s, 31 s before the deadline. They sent 22 MB for a body of 4.6 MB, and the bank got `body_missing`.

**Cause:** Every process uploaded the one saved submission, and a node ends an upload when another call for the same body arrives.

**First fix:** A process that uploaded a body of over 256 KiB held `upload.lock`, and wrote a heartbeat while its rate would complete the upload in time. The others stopped waiting after 2 s without one. The eight processes then sent 5.3 MB.
Model testers found three faults in it. The processes that stopped waiting selected no successor, and ended each other's uploads again. With `silence_timeout = "1s"`, a holder at 0.5 Mbit/s, and a rank at 20 that submitted 0.6 s before the deadline,
the bank got `body_missing` in 3 of 3 runs, since the 2 s counted from the waiter's arrival. And a holder at 1.2 Mbit/s kept the upload, so the receipt took 15 to 17 s instead of 1 to 3.

**Fix:** The node queues the calls of one body, and the waiting ones get statuses. The sender gives way after 1 s below 2 Mbit/s, counted from before the waiter's arrival. That time doubles with each change, since the ranks may share one slow link.
`upload.lock` is deleted.

**Cost:** Each rank holds one call open, and asks its other nodes for their offsets once. Behind `n` slow ranks, a fast one waits for `2^n - 1` seconds.

**Tests:** `bank_ranks` and `flow::upload_turns`.
