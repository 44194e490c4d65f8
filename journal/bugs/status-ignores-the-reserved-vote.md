# In a committee grown to 5 or 7, `status` announced an election that could not succeed

- **Found by:** a model tester, with two of five disks emptied. It came with the reserved vote.
- **Cause:** The description of a stall counted a majority of the members, while Raft needs one more. The docs named no way out for 3 intact disks of 5.
- **Fix:** A status carries Raft's quorum as `quorum_size`, and the description uses it.
- **Test:** `committee_that_grows_from_4_to_6_confirms_nothing_with_3_of_5`.
