# Banks that reach no coordinator

Found by `simulate --random 64`. Two of three coordinators dropped the banks' packets, and the third was down. The round closed, and on-time banks were refused as `late`.

**Cause.** The two were a working majority. To them, the fault looks like banks that send nothing.

**Fix.** A round that has fewer headers than `min_participants` would be aborted, so waiting costs no model. Its deadline is extended as for an overload, with the alarm `deadline_extended`, and a recovery window remains once enough headers have arrived.
Silence proves nothing here: the count of headers decides, and hostile banks can only raise it.

**Still open.** The extension lasts for one round duration. Without a limit, a round whose banks are simply absent would never end, nor would any enrollment or setting take effect, and a bank that came later would find no time to train.
An outage that lets `min_participants` headers through is not noticed either.
The history checker excuses exactly this case.

**Failed attempt**, in `306d413` and `7086d48`, and reverted. The coordinators pinged idle banks. Round time stopped, for 10 minutes at most, while none answered and three awaited banks had not closed their connections.
With all packets of five banks dropped for 70 s, from 4 s before the deadline, each got its receipt. But suspended banks look the same:

- With a tenth of the banks allowed another route, 163 hostile banks that had stopped answering held a round beside two honest ones.
- A model tester suspended three banks for 3 s of every 4 s, while no other was connected. The round stayed open without an alarm, since the 6 s for reconnecting did not count toward the limit.
- To keep the bound on a round's delay, the wait shared the 10 minutes of a backlog. The tester let three suspended banks use those up, and 3 and 4 of 5 honest banks on a congested link then got `body_missing`.
- The coordinators knew the banks only in memory, so a rolling restart ended the wait.

A fix needs evidence that banks cannot produce, such as probes from outside that the operator runs.

**Test.** `round_waits_for_banks_that_reach_no_coordinator`, `closing::round_without_enough_headers_*`, and `known_issue_round_waits_longer_than_its_duration_*`.
