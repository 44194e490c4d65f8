# Banks that reach no coordinator

Found by `simulate --random 64`. Two of three coordinators dropped the banks' packets, and the third was down. The round closed, and on-time banks were refused as `late`.

**Cause.** The two were a working majority. To them, the fault looked like banks that send nothing.

**Fix.** A bank that is absent has closed its connections, and one that trains answers a ping. So the coordinators ping, and [round time stops](../../docs/closing.md#outages) while all of them have lost contact. With nftables dropping
all packets of five banks for 70 s, from 4 s before the deadline, each got its receipt within 0.3 s of the end.

**Failed attempts.**

- Any bank's answer counted as contact. One bank at a coordinator's own site would then hide the fault, so a tenth may answer now.
- Contact is thus the time of the n-th latest response, and any advance of it made the coordinator forget the connections that had timed out. One bank with another route could advance it to another bank's old response, and the wait ended after 30 s.
  Only responses after the pings count now.

**Rejected.** Waiting whenever no bank is connected would hold rounds for banks that are merely absent. Waiting for a silent majority would let hostile banks do so beside any number of honest ones. TCP's acknowledgements would tell a suspended
bank from a cut path, but a load balancer sends them too.

**Tests.** `round_waits_for_many_banks_that_reach_no_coordinator`, three in `scenarios::outages`, and two in `bank_probe.rs`.

**Cost.** An idle coordinator pings up to 11 banks twice per second. If three banks hang or lose power while no other is connected, a round waits for up to 10 minutes.

**Still open.** The fault is missed if it begins in the last 2 s, resets the connections, or spares over a tenth of one coordinator's banks. `known_issue_round_waits_for_banks_that_reach_no_coordinator` shows the last, since each process of the
simulator follows the rounds by a second route. The history checker therefore still excuses this fault.
