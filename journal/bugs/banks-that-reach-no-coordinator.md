# Banks that reach no coordinator

Found by `simulate --random 64`. Two of three coordinators dropped the banks' packets, and the third was down. The round closed, and on-time banks were refused as `late`.

**Cause.** The two were a working majority. To them, the fault looks like banks that send nothing.

**Still open.** Waiting while no bank is in contact would hold a round for banks that are merely absent, and one bank with another route would end the wait.
The history checker excuses exactly this case.

**Failed attempt**, in `306d413` and `7086d48`, and reverted. The coordinators pinged idle banks. Round time stopped, for 10 minutes at most, while none answered and three awaited banks had not closed their connections.
With all packets of five banks dropped for 70 s, from 4 s before the deadline, each got its receipt. But suspended banks look the same:

- With a tenth of the banks allowed another route, 163 hostile banks that had stopped answering held a round beside two honest ones.
- A model tester suspended three banks for 3 s of every 4 s, while no other was connected. The round stayed open without an alarm, since the 6 s for reconnecting did not count toward the limit.
- To keep the bound on a round's delay, the wait shared the 10 minutes of a backlog. The tester let three suspended banks use those up, and 3 and 4 of 5 honest banks on a congested link then got `body_missing`.
- The coordinators knew the banks only in memory, so a rolling restart ended the wait.

A fix needs evidence that banks cannot produce, such as probes from outside that the operator runs.

**Test.** `known_issue_round_waits_for_banks_that_reach_no_coordinator`.
