# A member with a new disk admitted an evicted coordinator

- **Found by:** a model tester, by reading. A model reviewer showed it on real processes.
- **How it showed:** After an eviction, a member started with an empty data directory while its peers were down. It answered the evicted coordinator on the routes of Raft. A volume with an old suspended state likewise gave a model to a revoked operator.
- **Cause:** Only the log and the file `restart` named revocations, and both are in the data directory. `consortium.toml` still pins the evicted founder's key.
- **Fix:** While its state lacks a recorded order, a coordinator also denies the revoked keys of banks, and each principal that a recorded order revokes or evicts by name.
- **Rejected:** All revocations that a replay of the record gives. The cancellation of a newcomer, and the site of a node, depend on changes of the committee that a new disk may lack, so it could deny an honest leader.
- **Test:** `new_disk_denies_an_evicted_coordinator_and_a_revoked_bank`.
- **Cost:** Such a coordinator verifies the recorded orders once at its start.
