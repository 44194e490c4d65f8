# Congestion moves uploads endlessly

Found by a model tester. 30 banks shared 5 Mbit/s to the service, without a fault. After 71 s, 1 had a receipt, and they had made 661 upload calls. Banks of 0.3 all had receipts after 61 s and 38 calls.

**Cause.** The fix of [upload-stays-on-a-black-hole.md](upload-stays-on-a-black-hole.md) took every pause of 1 s for a black hole. At that share a TLS record takes 0.8 s, so one lost packet is such a pause.
Each move discarded the incomplete block, which needs 12 s. The verdict outlasted the call, and only new bytes ended it, which follow 120 KiB of repeated ones. So every later call to that node started a further one.
The timeout grew only to 4 s, and started again with each upload.

**Fix.** Only a call of which nothing has arrived is `Blocked`; repeated bytes count. A later pause replaces the connection, as in 0.3. A node that was blocked is called last, and then gets its whole timeout.
Each expired timeout doubles the next, up to 32 s, for the whole submission. Pauses do not prolong the timeout for a call's first bytes, so a black hole is left as quickly after them.

**Wrong guess.** The node's `BLOCK_TIMEOUT`. Banks of 0.3 passed against the same nodes.

**Test.** `bank_congestion`, `upload_flow::tests::only_a_call_that_delivered_nothing_*`, `upload_targets::tests::node_that_was_blocked_*`. A first version of `upload_stays_at_its_node_*` passed
without the fix, because its reconnections delivered new bytes at once.

**Cost.** A black hole that begins during a call costs one more connection and 1 s. After several pauses in one submission, a connection that has lost only its upstream is replaced later.
