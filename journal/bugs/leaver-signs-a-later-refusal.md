# A saved refusal stopped verifying

- **Found by:** a model tester, once: two refusals of a rollback's round, which was the first of a new committee.
- **Cause:** A rollback's round is never announced to banks, so a bank can be refused in it without knowing its committee. The leaver still follows the log until the newcomer votes, and signed. The bank checked that signature against
  the committee that it knew, and saved it. With the change in its `consortium.toml`, the signer was no member of that round.
- **Fix:** A coordinator signs no refusal for a round after its membership. Since a leaver may lie, the bank also asks each signer for the committee changes, and verifies the pair again before it believes and saves it.
  A revoked key cannot ask, so `revoked_bank` verifies with any committee, as the notice of a revocation always has.
- **Rejected:** Accepting a former member as the second signer would let one hacked site and the key of an evicted one forge refusals. So a file that an earlier release saved in this way still fails against the later committee, and verifies against the earlier one.
- **Cost:** One more round trip for a refusal.
- **Tests:** `committee_changes::refusal_in_the_rollback_that_a_new_committee_starts_with_verifies`, and for a lying leaver `stored_outcomes::the_refusal_of_a_new_committees_first_round_is_not_signed_by_the_leaver`.
