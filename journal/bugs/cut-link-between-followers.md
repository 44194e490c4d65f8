# Cut link between followers

Found by a model tester. With one coordinator down and two followers cut apart, no certificate was signed.

**Cause.** Each coordinator fetched signatures and mask sums only from their owners.

**Fix.** A coordinator whose polls of a member fail, while the leader works with it, has the leader make the call. The leader could make the same call for itself, so no
signer's rule changes.

**Test.** `cut_links::round_is_certified_with_one_coordinator_down_*`.

**Cost.** None without the fault.
