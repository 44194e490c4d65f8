# A node that restarted at once made its banks upload from the start

**Found by:** a model tester.

**Symptom:** Banks at 1.1 Mbit/s had sent 90% of 3 MB when their node was restarted without a pause. They sent the whole body again and got `body_missing`, in five of six runs. With a pause of 0.2 s, all got receipts.

**Cause:** A restart forgets partial bodies. The bank's reconnection reached the new process, which answered, so the bank never called the partner that had its bytes.

**Fix:** The bank [calls every node that has a lead](short-outages-repeat-uploads.md) over the one that answers.

**Cost:** one more call, if the partner has lost the bytes too.

**Test:** `resumable_upload::tests::upload_resumes_at_the_partner_of_a_silent_or_restarted_node`.

## A slow path to the partner

A model tester showed that a bank whose path to the partner was slow (0.3 Mbit/s) then stayed there, and got `body_missing`.

**Cause:** Only an upload's first call could count as too slow, because after an outage of a shared link every bank repeated a block and seemed slow.

**Fix:** A reconnection no longer repeats a block, so the rate is sampled per node, over all calls. A gap of over 1 s between statuses discards the samples. The tester's bank leaves the partner after 5 s, and gets a receipt.

**Test:** `bank_paths::upload_that_has_moved_leaves_a_path_that_is_too_slow`.
