# A silent member delayed its own replacement by one timeout per lost blob

- **Found by:** a model tester, in the attestation. The join had the same fault.
- **How it showed:** With the blobs of 25 rounds lost everywhere, the replacement of a paused member had not completed after 120 s. Raising `retained_rounds` also lists blobs that every member has deleted.
- **Cause:** `restore_blobs` asked every member for each missing blob, and waited for the silent one each time.
- **Fix:** A source that has failed once is skipped in that pass, for as long as the leader does not hear from it either.
- **Rejected:** Skipping it for the whole pass. After one dropped connection, the newcomer would report readiness without blobs that only this source has.
- **Test:** `silent_member_is_replaced_although_many_blobs_are_lost`.
- **Cost:** None. A member that only the newcomer cannot reach still costs each timeout.
- **Not changed:** After a raise, the deleted audit data of checkpoints is still listed. With all members up and 7 such checkpoints, a join took 0.9 s before and after the raise, and the export succeeded.
  A mark in the state would change how stored logs replay. The orders give the boundary only to within a round, and the same list decides what is deleted.
