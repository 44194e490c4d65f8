# A node that restarted at once made its banks upload from the start

**Found by:** a model tester.

**Symptom:** Banks at 1.1 Mbit/s had sent 90% of 3 MB when their node was restarted without a pause. They sent the whole body again and got `body_missing`, in five of six runs. With a pause of 0.2 s, all got receipts.

**Cause:** A restart forgets partial bodies. The bank's reconnection reached the new process, which answered, so the bank never called the partner that had its bytes.

**Fix:** If a node starts again at offset 0, and both it and an idle node were known to have over a block more, the bank calls that node instead.

**Cost:** one more call, if the partner has lost the bytes too.

## Open

A model tester showed that a bank whose path to the partner is slow (0.3 Mbit/s) now stays there, and gets `body_missing`: only an upload's first call can count as too slow. That already happened if the node was down for 1 s.
The fix stays, since the old bug needed no second fault. Sampling the first call to each node is not tried, and there is no test.

**Test:** `upload_targets::tests::node_that_has_lost_its_bytes_is_left_for_the_partner_once`.
