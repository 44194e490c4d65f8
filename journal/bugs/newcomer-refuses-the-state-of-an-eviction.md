# A newcomer refused the state of an eviction, and accused the honest leader

- **Found by:** a model tester, with real processes.
- **How it showed:** Of three coordinators, one missed two rounds, one lost its disk, and the third was evicted. The newcomer refused the snapshot for its "choice of retained rounds", raised `invalid_raft_message`, and did not fill the seat.
- **Cause:** The signers' records can give an eviction two certificates without a ledger. The [limit for a snapshot](restart-after-lost-disks.md) had been narrowed to one after the eviction of a member, because a test assumed that a state without two rounds is invalid.
- **Fix:** The limit is two rounds per epoch again. That test still refuses the same forged snapshot, and checks its assumption with three rounds.
- **Test:** `newcomer_accepts_the_state_of_an_eviction_that_lacks_two_rounds`.
- **Cost:** A lying leader can hide one more round per eviction from a new disk (`known_issue_leader_hides_two_rounds_from_a_new_disk_after_an_eviction`).
