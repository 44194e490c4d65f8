# A clock that passed the expiry of the authority cut a node off until its restart

**Found by:** a model tester.

**Symptom:** A node's clock was 21 years ahead for 6 s. The node stayed down afterwards, and its log blamed `ca.crt`.

**Cause:** An expired authority was removed from the credentials, and only a change of the files rebuilt them.

**Fix:** The credentials record the period in which their set of authorities is right, and are rebuilt at any time outside it.

**Test:** `identity::tests::an_authority_is_trusted_again_once_the_clock_is_corrected` in the transport.

**Cost:** Not measured.
