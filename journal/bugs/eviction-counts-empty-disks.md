# An eviction counted empty disks as witnesses, and dropped a confirmed order

- **Found by:** a model tester, with real processes. No node lies.
- **How it showed:** Of four coordinators, one is down while `operator revoke bank-3` succeeds. Two of the others return with empty data directories, and the third is evicted. `operator evict` exited with status 0, the log had no revocation, and bank-3 got a receipt in the next round. With three coordinators, one lost disk sufficed.
- **Cause:** Only the log held orders, and a member with an empty log counted as a witness that no later order exists. The same happened to a member whose commit index was not synced.
- **Fix:** Each coordinator keeps the operators' chain in `order-record`, in its identity directory. It writes the file when it applies an order, and before it confirms one, signs or asks for a vote. Its transcript has that chain if the log lacks a part of it. The members that confirm an order and those that report in an eviction are both majorities, so one member is in both, however many data directories are lost.
- **Without the file:** Release 0.3 has none, and a damaged one counts as none. A member that also has no log is then no witness. If a majority may have confirmed an order that no witness holds, the eviction fails before it changes anything. `--accept-lost-orders` completes it with a pause, so a hacked site gains nothing from the refusal, and no round opens before the operator has repeated the order.
- **What that left:** A lying leader could send such a member an old snapshot, from which it wrote a new record and counted as a witness again.
- **Why that needs a new message:** The member's files equal those after an honest rejoin in a cluster without the order, so no local rule and no rule of the driver separates the two. It would have to ask every other member for its head, and whether that one is a witness. Only operators may ask that. Never trusting a refilled log would need a third state in the record and in `MemberState`, beside "has a record" and "has only a log".
- **Rejected:** Only counting empty disks as unknown. It loses the order all the same, and with three coordinators it would refuse every eviction after one lost disk. Reading the uncommitted end of a log would replay entries with which a leader can crash its followers. The head alone in `signer-record` detects the loss, but cannot repair it.
- **Narrowed:** The operator needs no message: its program stores the id of its last confirmed order, and its eviction fails, or pauses the cluster, if the chain lacks that order. The id is stored, and not the head, since one command may sign several orders with one id. Both cases remained if another operator gave the order.
- **Tests:** `confirmed_orders` on real processes, and `eviction::orders` in the simulation. The sweep's invariant `orders_survive` now also covers the orders that are confirmed only together with the evicted leader.
- **Cost:** One file write with two syncs per order and coordinator. The file has the whole chain. A coordinator that cannot write it confirms no order and signs nothing, as with `signer-record`.
- **Checked by a model reviewer:** A fix does need a new message, but the condition was understated: one member that loses both files suffices. The leader sends it, and the member that missed the confirmed order, a fork with an order whose command has failed. They outvote the honest holder, so more than the warning is at stake.
- **The second fix:** A coordinator that starts with neither a log nor an order record marks its new record as refilled, and an eviction counts it as empty. It asks the other members for their heads, and clears the mark once so many are in its chain that every majority has two of them. A refilled member gives no head. Taking part in an eviction also ends the mark, so that two refilled members of four do not keep theirs for good.
- **What it cannot do:** In the forked case, the members cannot tell which fork was confirmed, so the eviction fails, or pauses the cluster with `--accept-lost-orders`. It no longer drops the order silently.
- **Its tests:** `eviction_fails_or_pauses_if_a_lying_leader_has_refilled_a_member`, `refilled_member_is_a_witness_only_with_the_orders_of_all_others`, and `member_that_has_lost_its_log_and_its_order_record_is_a_witness_once_all_others_answer` on real processes.
