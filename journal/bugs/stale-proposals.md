# A stale proposal did something else than its approvers saw

- **Found by:** a model tester, on real processes. The other pairs came from going through every pair of operations.
- **How it showed:** `propose evict` and `propose add-coordinator` in a row, and then both approvals, gave a committee of 5 with the evicted key, whose majority is 3. A pending `rotate-key` outlived the bank's revocation and its
  enrollment with another key, and then revoked that key for good.
- **Cause:** A later order superseded a proposal only if it was the same kind of operation. But `add-coordinator` chooses between an addition and a replacement when it is proposed, and `revoke` and `rotate-key` act on whichever key the bank has later.
- **Fix:** `Operation::is_superseded_by` has one row per operation, without a wildcard. Beyond the two finds it covers a revocation after a new key, an enrollment after another key, a node, an operator or a replacement that the evicted site may have
  supplied, a model after a model, and `pause` against `resume`. An addition beside a vacant seat is refused, with or without a proposal.
- **Where it is checked:** in `approve`, in the pools, and by a coordinator before it logs a new order. An order names the head of the chain, so that check cannot race with another order.
- **Not taken:** Tightening `Operation::overwrites` would make a stored chain with such an order fail its replay, and with it every audit. A fourth log command for orders would add nothing against a lying leader, who could use the third.
- **Limit:** A hacked coordinator can still log a stale proposal that has all its approvals, until it expires or is withdrawn.
- **Tests:** `approvals::staleness`, and `addition_that_was_proposed_before_an_eviction_does_not_grow_the_committee` on real processes.
- **Cost:** Such proposals must be made again.
