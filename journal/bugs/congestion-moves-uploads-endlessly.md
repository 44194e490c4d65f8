# Congestion moves uploads endlessly

Found by a model tester. 30 banks shared 5 Mbit/s to the service, without a fault. After 71 s, 1 had a receipt, and they had made 661 upload calls. Banks of 0.3 all had receipts after 61 s and 38 calls.

**Cause.** The fix of [upload-stays-on-a-black-hole.md](upload-stays-on-a-black-hole.md) took every pause of 1 s for a black hole. At that share a TLS record takes 0.8 s, so one lost packet is such a pause.
Each move discarded the incomplete block, which needs 12 s. The verdict outlasted the call, and only new bytes ended it, which follow 120 KiB of repeated ones. So every later call to that node started a further one.
The timeout grew only to 4 s, and started again with each upload.

**Fix.** `Blocked` was [removed](outage-of-a-shared-link-moves-uploads.md). The longer samples remain, and the timeout for a pause doubles up to 32 s within one upload.

**First attempt.** Only a call of which nothing has arrived is `Blocked`; repeated bytes count. A later pause replaces the connection, as in 0.3. A node that was blocked is called last, and then gets its whole timeout.
Each expired timeout doubles the next, up to 32 s, for the whole submission. Pauses do not prolong the timeout for a call's first bytes, so a black hole is left as quickly after them.
A sample of the rate lasts for a tenth of the remaining time: two of 1.5 s hold one or two TLS records, and moved banks that had ample time.

| Library, one run each on a busy machine | Receipts of 30 | Calls | MB |
|---|---|---|---|
| Before | 2 | 927 | 61 |
| With the new `Blocked` and timeouts | 30 | 136 | 48 |
| With the longer samples too | 30 | 57 | 36 |
| 0.3, two runs | 30 | 37, 45 | 33, 34 |

**Wrong guess.** The node's `BLOCK_TIMEOUT`. Banks of 0.3 passed against the same nodes.

**Test.** `bank_congestion`. A fault test that required the body to reach only one node was dropped: on a busy machine,
one late status rightly moves the upload.

**Cost.** After several pauses in one upload, a connection that has lost only its upstream is replaced later.
A path that is too slow is left after a fifth of the remaining time, instead of 3 s.

**Why the first attempt failed.** One move could still cause several. 150 banks on 25 Mbit/s all got receipts, but with 478 calls. On 3 Mbit/s, where the 30 bodies barely fit into the round, 1 bank got a receipt after
319 calls; with the library of 0.3, 13 did after 70 (one run each). The logs show new calls without a status for 1 s, and calls that end with "a newer upload of this body took over".
The likely cause, not verified: a cancelled call leaves its bytes in the connection's send buffer, the next call waits behind them, and the timeout for a status does not grow.

**Elsewhere** (read, not measured). A download keeps its verified chunks of 64 KiB, and changes its source only after another has delivered. A copy between nodes ignores pauses of its bytes. It is replaced
after 1 s without a status, and once for lag, and each partner is tried once per upload call.
