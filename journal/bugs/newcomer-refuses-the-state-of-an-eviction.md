# A newcomer refused the state of an eviction, and accused the honest leader

- **Found by:** a model tester, with real processes.
- **How it showed:** Of three coordinators, one missed two rounds, one lost its disk, and the third was evicted. The newcomer refused the snapshot for its "choice of retained rounds", raised `invalid_raft_message`, and did not fill the seat.
- **Cause:** The signers' records can give an eviction two certificates without a ledger. The [limit for a snapshot](restart-after-lost-disks.md) had been narrowed to one after the eviction of a member, because a test assumed that a state without two rounds is invalid.
- **Fix:** The limit is two rounds per epoch again. That test still refuses the same forged snapshot, and checks its assumption with three rounds.
- **Test:** `newcomer_accepts_the_state_of_an_eviction_that_lacks_two_rounds`.
- **A second fix:** That limit let a lying leader hide two rounds per eviction from a new disk. A snapshot of a later epoch may now lack only the rounds that the signed restart of that epoch lacks, which every disk downloads from its peers anyway. Naming them in the restart's order would have changed a signed format for the same result (`new_disk_accepts_a_snapshot_only_without_the_rounds_that_its_restart_lacks`).
- **Cost:** After an eviction that has dropped a round, a new disk takes a snapshot only once it has the restart, or once that round has expired.
