# Drained coordinators verified nothing, and rounds stalled

- **Found by:** a model tester, with real processes.
- **How it showed:** With three of four coordinators drained and no verifier up, no round ended. Each `drain` had printed "done", and the alarm named only missing verdicts.
- **Cause:** A drain also took the work from a coordinator's fallback verifier, while its guard counted only ingest roles.
- **Fix:** A drained coordinator takes no bodies, but still verifies when too few verifiers are up, as it still votes and signs.
- **Rejected:** A guard that counts the sites that can verify. Verifiers can fail after the drain.
- **Test:** `drained_coordinators_verify_while_every_verifier_is_down`.
- **Cost:** A drain does not free a coordinator's cores while it is needed as a verifier.
