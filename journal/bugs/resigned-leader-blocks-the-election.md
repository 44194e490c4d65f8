# A resigned leader blocked the election that needed its vote

**Found by:** a model tester.

**Symptom:** With one coordinator of 4 down and stretched leases, an order took 28 s after the network had healed.

**Cause:** Followers refused the leader for three leases. They needed its vote, which it denied to their shorter logs.

**Fix:** A follower ends the refusal if the voters to which it is connected are no majority without that leader. A cap of three minimum leases was rejected: on a leader's full link, the request reaches the followers seconds apart.

**Test:** `leader_that_resigns_with_one_down_is_followed_again` in `crates/proofgate/tests/faults/cut_links.rs`.

**Cost:** None measured.
