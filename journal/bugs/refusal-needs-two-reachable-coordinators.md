# A refused bank that reached one coordinator waited for an hour

**Found by:** a reading of the journal.

**Symptom:** It could not obtain the second signature on its refusal.

**Cause:** The bank asked each signer directly.

**Fix:** It asks a coordinator that it cannot reach through the one that has answered. That signer signs only a refusal that the relay cannot influence: one in its log, or the end of the round.

**Cost:** if the firewall drops packets, the refusal comes after the direct call has timed out, in up to 10 s.

**Test:** `resends::a_bank_that_reaches_one_coordinator_gets_its_signed_refusal` in the tests of operations.
