# The simulator's proxies kept abandoned connection attempts

**Found by:** a model, in runs of `load` with a silent site.

**Symptom:** `load` ran out of files, at about one per bank and second.

**Cause:** A proxy did not watch its client while it connected.

**Fix:** All three kinds of proxy give up once their client has closed.

**Test:** `stopped_link_closes_a_connection_attempt_that_its_bank_has_abandoned` in `crates/proofgate-sim/src/network/access_link.rs`.

**Cost:** None.
