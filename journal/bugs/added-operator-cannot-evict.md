# An added operator could not finish an eviction

- **Found by:** a model tester.
- **How it showed:** A member had missed `add-operator`, and the members were restarted with `--suspend`. The eviction by that operator failed with "the key of operator-2 is not pinned", at every attempt.
- **Cause:** Two fixes conflicted: every RPC needs a pinned key unless it is listed, and the new `SignAnnouncement` was not listed. A suspended member cannot catch up.
- **Fix:** It is listed. Like `SignReceipts`, it signs only what a majority's certificate names, whoever asks.
- **Test:** `unannounced_rounds::operator_that_a_suspended_member_does_not_know_completes_an_eviction`.
- **Cost:** None.
