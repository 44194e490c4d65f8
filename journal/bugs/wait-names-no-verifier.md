# Open: a round that waits for a slow verifier does not name it

- **Found by:** a model tester.
- **How it showed:** With one verifier paused, the round "waited for the verdicts on bank 5", or for an upload that was complete.
- **Cause:** `RoundWait::Verdict` has the holders only; the leases are in the leader's queue.
- **Fix:** Not attempted.
- **Test:** `stall_reports::known_issue_wait_for_a_verdict_names_the_paused_verifier`, an expected failure.
- **Cost:** None.
