# Each resend of a late submission took 68 ms

**Found by:** a model, in runs of `simulate`.

**Symptom:** A simulated bank with 3,000 resends made `simulate` report a stall, although its round was published.

**Cause:** By reading, each resend had its refusal signed again. That takes two more read barriers at two coordinators, which start 40 ms apart.

**Fix:** A bank that is refused as `late` again believes the signatures that it has saved.

**Test:** `resend_of_a_late_submission_needs_no_further_signature` in `crates/proofgate-client/tests/client/stored_outcomes.rs`.

**Cost:** None.
