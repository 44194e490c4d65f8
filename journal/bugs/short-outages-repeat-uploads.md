# Short outages make slow banks repeat their uploads

Both were found by a model tester.

## An outage of the majority

Banks at 1.1 Mbit/s had sent 80 to 95% of 3.3 MB when two of four sites were cut off for 3.5 to 4.5 s. In 4 of 12 runs, one or two banks started again at a third node, and got `body_missing`. With an outage of 10 s, all got receipts.

**Cause.** After 3 s, the holder and its partner answer with an error, which is final for that upload. The majority returns while the bank calls a third node. The outage has ended before the deadline, so the window is not longer.

**Fix.** One rule: while a node answers, the bank also calls each node that is known to have a lead over it, whatever ended its previous call. After an error it waits 0.5 s, doubling to 32 s while that node
gains nothing. A node that reported a mismatch or a denial is not called again, since it would confirm its own error. The rule replaces the special case for [a restarted node](restarted-node-discards-uploads.md).
In four runs of the tester's script, every bank got a receipt.

**Test.** `resumable_upload::tests::upload_returns_to_the_holders_after_their_errors`.

## Repeated outages of a shared link

16 banks shared 3.5 Mbit/s with a round trip of 90 ms. After three outages of 2 s, 10 s apart, 10 and 13 of them got `body_missing`, and 12 with the library of 0.3. Without an outage, all got receipts.

**Cause.** Each outage replaces the connections. A new call discards the node's incomplete block of 256 KiB, and sends its first 120 KiB again, which at this share takes up to 14 s.

**Fix.** A new call repeats only the bytes that were in flight:

- The node keeps the incomplete block in upload memory that no transfer needs.
- The call sends nothing before its first credit, which names the exact offset.
- A lead is what the bank sends in 1 s, instead of a whole block, so the bank returns to the node that has the incomplete block.
- A canceled call with that many unconfirmed bytes closes its connection, whose send buffer would otherwise still use the link.

With the three outages, all 16 banks got receipts before the deadline, and sent 33 MB instead of 45 MB.

**Test.** `bank_congestion::upload_completes_on_connections_that_each_carry_a_third_of_a_block`, and `transfers::upload_resumes_inside_a_block_*` in the dataplane. The competition of TCP connections on a shaped link has none.

**Cost.** Two new fields: `Upload.awaits_credit`, and `Credit.omits_eager_bytes`, which confirms it. A node of 0.3 does not confirm it, and gets the first 120 KiB as before. A bank of 0.3 does not set it.
Closing a connection also fails the bank's other calls on it, which are retried.
