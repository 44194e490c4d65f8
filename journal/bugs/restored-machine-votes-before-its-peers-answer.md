# Restored machine votes before its peers answer

Found by a model tester. A restored leader and a follower that had been down committed a log without a receipt, while the third coordinator ran 300 ms away. The cluster
then stopped, with no alarm that named the cause.

**Cause.** The only probe at the start had 500 ms, including the handshake, and a failure counted as consent. A peer that started at the same time was missed likewise.

**Fix.** The probes go on in the background, and the replica neither sends nor handles Raft messages until each peer has answered, refused for 1 s, or been silent for 3 s.
A longer blocking probe was rejected: peers that start together answer only after their own probe. A leader whose log contradicts a committed entry raises `log_conflict`.

**If every witness is down,** the start is indistinguishable from an ordinary one with those peers down, and waiting for them would give up the fault tolerance. That loses receipts only in a committee of odd size. With 4 or 6, the restored
machine and all that never had a receipt are half of the committee, so every majority has an intact witness, which votes for no shorter log. A restarted leader never resumes its term, so it cannot write other entries under the old log ids.
[Founding a committee of odd size](open-fork-of-odd-committee.md) now needs an option.

**Test.** `restored_machines`: `receipts_of_4_survive_*` and `receipts_of_6_survive_*`, and `known_issue_receipt_of_3_survives_*` for what remains.

**Cost.** A coordinator that starts while a peer is down votes 1 s later, or 2.5 s later if the peer is silent.
