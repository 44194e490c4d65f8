# Open: an eviction counts empty disks as witnesses, and drops a confirmed order

- **Found by:** a model tester, with real processes. No node lies.
- **How it shows:** Of four coordinators, one is down while `operator revoke bank-3` succeeds. Two of the others return with empty data directories, and the third is evicted. `operator evict` exits with status 0 and no warning. The log has no revocation, and bank-3 gets a receipt in the next round. With three coordinators, one lost disk suffices.
- **Without a coordinator that is down:** Only the majority that answers `FindOrder` syncs its commit index. If all nodes are killed in a paused cluster, another member can restart with a state that lacks the order, with the same result.
- **Cause:** `Driver::resolve_round` calls `may_lack_order` only if a member is absent, and that function only looks for forks. A member that answers with an empty log counts as a witness that no later order exists. The signer's record protects certificates, but holds no order.
- **Fix, not tried yet:** Count each member whose disk was replaced, and which is not yet a voter, as unknown. If the unknown, the absent and the evicted members are a majority, fail, or at least warn and print the last order that is kept.
- **Test:** `known_issue_eviction_drops_a_confirmed_revocation_after_two_lost_disks`, in the simulation. Its control keeps the revocation after one lost disk of four.
