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

## A committee that grows

One that grows from 4 to 6 has 5 members meanwhile, and nobody has chosen that risk. Raft now gets a further voter that never answers, whenever its disks are an odd number above that of the founders. Five disks then
need four, for a commit and for an election, so two quorums share two. The sixth member takes the reserved vote. The majority of signatures is unchanged: a signer signs only what Raft has committed.

| Option | Why not |
|---|---|
| Add two members in one change | A new operation and a second newcomer in every step, and a cluster may stay at 5 |
| Keep the fifth member a learner | It would be unready, ask for its vote forever, and need exceptions in the detector, the status and the handover |
| A starting member awaits three of its four peers | Only the leader has seen a follower's write count, so their answers prove nothing |

**Test.** `committee_that_grows_from_4_to_6_confirms_nothing_with_3_of_5`.

**Cost.** A committee that has grown to 5 survives one failure, and one of 7 two. One that release 0.5 has grown gets the reserved vote only with its next change of voters or its next eviction.

**A committee that is founded odd** stays as it is. With 3, the restored machine and the member that missed the receipt have the same files, and get the same silence from the third, as in a cluster in which no receipt was given and
the third has failed. The promise to survive one failure makes them go on in the second case, so they do in the first. With 5 or 7, the same holds with two or three silent members. No one else has reviewed this argument.
