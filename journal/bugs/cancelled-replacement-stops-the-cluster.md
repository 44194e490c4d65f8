# A cancelled replacement and an eviction stopped the cluster for good

- **Found by:** a model reviewer ([eviction-recheck.md](../eviction-recheck.md)).
- **How it showed:** A hacked leader withheld the signatures on a successor, and the operator cancelled by revoking the newcomer. The eviction had to complete the successor, which left two active members of a majority of three.
- **Cause:** `Revoke` is unconditional, so it outlasted the successor that it was meant to prevent.
- **Fix:** The client orders the new operation `RevokeNonMember` for a coordinator that is in no committee. The log refuses it once the successor is proposed. If the leader has logged it in a fork, it is void in any state whose committees include that coordinator.
- **Not taken:** A check in the client leaves a race that the leader controls. Refusing `Revoke` in `apply` would change the replay of stored logs.
- **Test:** `signers::eviction::membership::cancelled_replacement_and_an_eviction_leave_a_working_committee`, with both orders of events.
- **Cost:** A new operation, so a bank of 0.3 must upgrade to audit a cluster that has used it. A change that is being signed can no longer be cancelled.
