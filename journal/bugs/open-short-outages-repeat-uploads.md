# Short outages make slow banks repeat their uploads

**Open.** Both were found by a model tester, and no fix has been tried.

## An outage of the majority

Banks at 1.1 Mbit/s had sent 80 to 95% of 3.3 MB when two of four sites were cut off for 3.5 to 4.5 s. In 4 of 12 runs, one or two banks started again at a third node, and got `body_missing`. With an outage of 10 s, all got receipts.

**Cause.** After 3 s, the holder and its partner answer with an error, which is final for that upload. The majority returns while the bank calls a third node. The outage has ended before the deadline, so the window is not longer.

**Design.** When a node starts at offset 0, call once more each failed node that has over a block more, unless its error was a mismatch or a denial.

**Test.** `upload_targets::tests::known_issue_holder_that_failed_during_an_outage_is_called_again`.

## Repeated outages of a shared link

16 banks shared 3.5 Mbit/s with a round trip of 90 ms. After three outages of 2 s, 10 s apart, 10 and 13 of them got `body_missing`, and 12 with the library of 0.3. Without an outage, all got receipts.

**Cause.** Each outage replaces the connections. A new call discards the node's incomplete block of 256 KiB, and sends its first 120 KiB again, which at this share takes up to 14 s.

**Design.** Keep the incomplete block for the next call, and send no bytes before the status of a node that is known to have them.

**Test.** None: it needs TCP connections that compete on a shaped link.
