# Open: a liar, a replacement and a lost disk lose the last rounds

- **Found by:** the simulation of the eviction, at seed 9424, which was then changed to allow it.
- **How it shows:** The leader publishes rounds with two of the three others. One of those is replaced, and the other loses its disk. The eviction then loses the last round's receipts and model or, after two rounds, fails until the operator copies the replaced member's files.
- **Cause:** The newcomer reports that it is ready once, at a time that the leader chooses, and need not hold the rounds that end later.
- **Rejected:** Asking former members in the eviction. A replaced coordinator exits once it is retired, which the liar can arrange, and the restarted cluster would also have to fetch blobs from a revoked node.
- **What a fix needs:** Signers approve a successor only with the newcomer's signature that it holds the last certificate, its receipts and its blobs. That is a new statement, and adds a download to the pause between two rounds. It was not built.
- **Tests:** `known_issue_eviction_fails_after_a_replacement_and_a_lost_disk` and `known_issue_eviction_loses_receipts_after_a_replacement_and_a_lost_disk` build it step by step, since seeds change with every encoding. The sweep counts a seed with that loss as an expected failure, follows the manual, and runs every other check on it.
