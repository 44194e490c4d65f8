# A coordinator that could not use its order record counted as a signer

- **Found by:** a model tester, with real processes.
- **How it showed:** With a full identity file system, a coordinator signed nothing after the next order, but `/readyz` stayed 200. `revoke` of another of four was accepted, and stalled the rounds. With the order record of another cluster, it was `healthy` while every order timed out.
- **Cause:** Readiness and the guard looked only at Raft's log. Nothing compared the record with the cluster's id.
- **Fix:** The heartbeat says whether a write of either record has failed in the last 5 s, and both use that. Another cluster's record stops the start.
- **Rejected:** Using the alarm `disk_error`. A full data disk raises it too, and must not block a replacement.
- **Limit:** If the revocation is itself the first order that cannot be written, it takes effect. Rounds then wait until that disk has space, and the alarm names it (`known_issue_first_order_that_a_member_cannot_record_revokes_another_member`).
- **Tests:** `coordinator_that_cannot_write_its_order_record_counts_as_no_signer`, `coordinator_refuses_the_order_record_of_another_cluster`.
- **Cost:** One field in the heartbeat and in the view.
