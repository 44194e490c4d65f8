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

## Two senders, and needless changes

`ranks_wait_for_the_upload_of_the_first` then failed once in CI, without its message. Load did not reproduce it: 63 runs passed at nine tests on three cores, and 42 beside bursts of 24 busy processes.
Stopping a random process of the test for 0.2 to 1.6 s, about once in two seconds, failed 6 of 52 runs. The logs showed three causes; which one CI had is not known.

| Cause | Fix |
|---|---|
| The ranks started at different nodes, since the placement had changed or the sender had moved. The first of the later ones followed the sender. The next got its turn, judged by an answer from before its wait, and sent the whole body too | A rank asks again when its turn comes. The answer says whether another process is sending there, and the rank then waits behind that one, even if it is a block behind |
| After a stall of 1 s, a waiting rank moved to the partner on an old answer, while the sender stayed | Answers are dropped during a wait, and a waiting rank stalls 1 s later than the sender |
| A sender that had paused for 0.5 s lost its turn after it had recovered, since its mean over 1 s was low | Its latest sample must be slow too |

A sender that is silent for a second still gives way, also if the whole bank was paused. Two ranks whose turns come at the same moment at two nodes can swap places, at doubling intervals.

With the fixes, the same pauses failed 5 of 46 runs, under more load. In two, the whole bank had paused for over a second, and the sender changed. In three, no other rank sent a quarter of the body, but the first sent
about 1.6 bodies. The probable cause is that it left a paused node, while its proxy still sent the closed tunnel's buffer. The test is unchanged, and so still fails after such a pause.
