# A coordinator that could not use its order record counted as a signer

- **Found by:** a model tester, with real processes.
- **How it showed:** With a full identity file system, a coordinator signed nothing after the next order, but `/readyz` stayed 200. `revoke` of another of four was accepted, and stalled the rounds. With the order record of another cluster, it was `healthy` while every order timed out.
- **Cause:** Readiness and the guard looked only at Raft's log. Nothing compared the record with the cluster's id.
- **Fix:** The heartbeat says whether a write of either record has failed in the last 5 s, and both use that. Another cluster's record stops the start.
- **Rejected:** Using the alarm `disk_error`. A full data disk raises it too, and must not block a replacement.
- **Second fix:** The heartbeat knows only past failures, so a revocation still took effect if it was itself the first order that could not be written. Before a coordinator logs a revocation or a replacement of a member, it now has each remaining member write its order record again (`RewriteOrderRecord`), beside a temporary file of 64 KiB that stands for the new order. Only those that succeed count. A failure raises `disk_error` like any other.
- **Limit:** A disk that fills between that write and the order is a failure after the check, like a crash at that moment. Rounds then wait until it has space.
- **Tests:** `coordinator_that_cannot_write_its_order_record_counts_as_no_signer`, `no_member_is_removed_by_the_first_order_that_a_needed_one_cannot_record`, `coordinator_refuses_the_order_record_of_another_cluster`.
- **Cost:** One field in the heartbeat and in the view, and one RPC.
