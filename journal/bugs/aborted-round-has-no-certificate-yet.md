# An aborted round has no certificate yet

Found by a model tester's history checker, in 2 of about 1,300 audits under faults. `status` showed a round as aborted, and `audit fetch --round` then failed with "round 56 has no certificate; 55 rounds have ended".
`model get --round` had the same mistake.

**Cause.** The status follows the log, which has the abort before a majority has signed its certificate. A slow disk or a cut link stretched that interval to 0.3 to 0.6 s.
The first guess, a stale read from a follower, was wrong: no client had the certificate yet.

**Fix.** Both reads await the certificate of a round that is aborted, up to their timeout. A round that is aborted before its announcement is signed is not visible to a client, so they
also wait up to 2 s for the next round's certificate while no round is in progress.

**Test.** `abort_votes::reads_of_an_aborted_round_await_its_certificate`. It does not cover the round without an announcement.

**Cost.** In a paused cluster, the error for a read of the next round comes 2 s later. Nothing on a round's path changes.
