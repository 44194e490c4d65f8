# An eviction named a coordinator that its own site had replaced

- **Found by:** a model reviewer ([eviction-recheck.md](../eviction-recheck.md)).
- **How it showed:** The hacked site released the replacement of its own coordinator as the eviction started. The eviction trusted the new member's report, and left it its seat.
- **Cause:** The driver checked only that the named coordinator had ever been a member.
- **Fix:** It refuses, and names the member at the same site, unless `--non-member` is given. If the eviction itself has to complete that change, the command says so at its end.
- **Test:** `signers::eviction::membership::eviction_of_a_coordinator_that_its_own_site_has_replaced_names_the_replacement`.
- **Cost:** None.
