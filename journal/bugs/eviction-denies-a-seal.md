# An eviction ended a sealed round with `data_lost`

- **Found by:** the simulation of the signers, at seed 7007068.
- **How it showed:** Of six members, two had signed a lying leader's abort for lost data, and three the seal. One of those three was down. It might have completed the abort, so the eviction did.
- **Wrong guess:** that only the reason was false. A bank's library takes every abort but an operator's as proof that no sum is known, and sends the same update again. The evicted site knew that sum.
- **Cause:** A report had no seal, so the eviction did not see that two conflicting statements might be complete.
- **Fix:** A report says whether the signer may have sealed the round. If the seal and such an abort may both have a majority, the eviction waits for the absent member, as it does for two certificates.
- **Not taken:** The operator's abort would be a second certificate if the absent member had signed the first.
- **Test:** `signers::epochs::eviction_awaits_a_member_that_may_have_completed_the_seal_of_an_aborted_round`.
- **Cost:** One more way for a lying leader to make an eviction wait for a member that is down.
- **A second fix:** The flag was first unsigned, since the signed report is part of the stored record. A model's review found that the admin who runs the eviction could clear it. A second signature now covers the flag and that report, and is not stored. The same test clears the flag, and no signer then resolves.
