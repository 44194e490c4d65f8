# Banks that reach no coordinator

Found by `simulate --random 64`. Two of three coordinators dropped the banks' packets, and the third was down. The round closed, and on-time banks were refused as `late`.

**Cause.** The two were a working majority. To them, the fault looked like banks that send nothing.

**Fix.** A bank that is absent has closed its connections, and one that trains answers a ping. So the coordinators ping, and [round time stops](../../docs/closing.md#outages) while all of them have lost contact. With nftables dropping
all packets of five banks for 70 s, from 4 s before the deadline, each got its receipt within 0.3 s of the end.

**Failed attempt.** One bank at a coordinator's own site hides the fault, so `766842b` let a tenth of the banks answer. A tester's case then failed: 163 hostile banks that had stopped answering held a round beside two honest ones.
Any bank's answer counts as contact again.

**Rejected.** Waiting whenever no bank is connected would hold rounds for banks that are merely absent. TCP's acknowledgements would tell a suspended
bank from a cut path, but a load balancer sends them too.

**Tests.** `round_waits_while_no_bank_reaches_a_coordinator`, `dead_banks_hold_no_round_while_an_idle_bank_answers_pings`, three in `scenarios::outages`, and one in `bank_probe.rs`.

**Cost.** An idle coordinator pings three banks twice per second. If three banks hang or lose power while no other is connected, a round waits for up to 10 minutes.

**Still open.** The fault is missed if it begins in the last 2 s, resets the connections, or spares one bank. `known_issue_round_waits_for_banks_that_reach_no_coordinator` shows the last, since each process of the
simulator follows the rounds by a second route. The history checker therefore still excuses this fault.
