# The members of an eviction that cannot complete gave out no model

- **Found by:** a model tester.
- **How it showed:** A second coordinator was lost during an eviction. The two survivors stayed suspended, so `operator export` and `model get --round` timed out, and the restore lacked every round since the last export. `status` reported only the refused connection to a dead member.
- **Cause:** A suspended coordinator routed nothing but the eviction.
- **Fix:** It also serves what is final: certificates, their blobs and proofs, and the list of what it retains. It never says that something is absent. `status` names the suspension if it times out.
- **Not taken:** Deleting `suspended-state` by hand. The member would then follow the evicted leader again.
- **Test:** `suspended_survivors`.
- **Cost:** None.
