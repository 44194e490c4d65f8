# Abort waits for a missing signer

Found by a reading of the journal, and **open**. Of four coordinators, A signs the model and misses the vote on an operator's abort. B, C and D consent, and D fails before it signs the
abort. A returns, a majority is up, and the round has no certificate until D returns or is evicted.

**Cause.** A signs one certificate per round.

**Why A cannot simply sign after a majority's consent.** A consent ends when the log dismisses the request, and one objection does that. A lying leader B can show D its own objection, have D
sign the model beside A and B, and show A and C the three consents. A's signature would then complete a second certificate.

**A design that was not built.** A dismissal would need a majority's signatures, and a signer that gives one would never sign the abort on that request. The two majorities share an honest
signer, so A could sign on seeing a majority's consents. That needs a new statement, a command, a field in the signer's record, and a rule for an eviction that finds two
certificates of one signer. It has no proof or simulation yet.

**Test.** `abort_votes::known_issue_abort_is_certified_with_a_signer_that_missed_the_vote`, which is expected to fail.
