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

Two ranks whose turns come at the same moment at two nodes can swap places, at doubling intervals.

With the fixes, the same pauses failed 5 of 46 runs, under more load. In two, the whole bank had paused for over a second, and the sender changed. In three, no other rank sent a quarter of the body, but the first sent
about 1.6 bodies. The probable cause is that it left a paused node, while its proxy still sent the closed tunnel's buffer.

## A pause of the whole bank

Such stops, beside a build on three cores, failed 4 of 16 runs, each with a second sender. Stops of 0.6 to 0.9 s sufficed.

| Cause | Fix | Test |
|---|---|---|
| A waiting call sends nothing, so the node gave the turn to a rank that was as stopped as the sender. Each arrival also ended a sample, however short | The node aborts the waiting calls 250 ms before the turn would end. Their ranks call again, as those of release 0.5 do too. The turn ends only if the sender is slow for 250 ms after that | `pause_ends_the_turn_only_if_a_waiter_runs_meanwhile` |
| The sender woke up, read old statuses in which the node had waited for a second, and replaced its connection. That passed the turn on | It must itself have seen the node wait for 0.5 s | `pause_of_all_ranks_changes_no_sender`, which failed in 1 of 2 runs without this fix |
| A rank that left its first node before any answer never asked it again, and sent the whole body elsewhere. Two of 40 runs had such byte counts; the cause is by reading | That node stays outdated until it answers | `upload_returns_to_the_sender_at_a_node_that_it_left_before_any_answer` |

**Cost:** A rank that arrives behind a slow sender takes over 250 ms later, and any other takeover one round trip later.

With the first two fixes, 3 of 40 runs failed, and 3 of 72 at nine tests on three cores. The logs of the latter show the documented behavior, and a wrong premise of the test:

- In two, the link carried under 2 Mbit/s while the other ranks ran. It sleeps after each chunk, so it loses every delay of the test's thread.
- In one, the node had stopped for 1.2 s, and the first rank moved to the partner. Its link sent 1.9 MB of a body of 1.16 MB: a second of bytes into the stopped node, the unfinished block, and the closed tunnel's buffer.

With all fixes, 23 of 24 runs with stops passed. The test keeps its limits, and so can still fail on an overloaded machine.
Repeating a failed attempt after a measured delay of over 125 ms passed all 24, and was rejected: it would hide a bug that shows in only some attempts.
Subtracting the bytes that a link sent without an answer was rejected, since the closed tunnel of a needlessly replaced sender has such bytes too.
