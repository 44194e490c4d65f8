# A round that waited for a slow verifier did not name it

- **Found by:** a model tester.
- **How it showed:** With one verifier paused, the round "waited for the verdicts on bank 5", or for an upload that was complete.
- **Cause:** `RoundWait::Verdict` had the holders only; the leases are in the leader's queue. A holder logs a body only after its site's verdict or a timeout, and until then reports an upload.
- **Fix:** The leader adds the verifiers that are down, or have let a lease of that submission expire. The wait for a complete upload says that its copies and verdicts are awaited.
- **Not taken:** Naming every verifier with a lease. The history keeps the last state of a wait, which would name the healthy verifier that took the proof over.
- **Tests:** `stall_reports::wait_for_a_verdict_names_the_paused_verifier`, which was an expected failure, and `wait_for_a_verdict_names_the_verifier_whose_lease_has_expired`.
- **Cost:** A new kind of wait, which `status` of 0.3 cannot read.
