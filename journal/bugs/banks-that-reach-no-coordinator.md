# Banks that reach no coordinator

Found by `simulate --random 64`. Two of three coordinators dropped the banks' packets, and the third was down. The round closed, and on-time banks were refused as `late`.

**Cause.** The two were a working majority. To them, the fault looks like banks that send nothing.

**Still open.** No fix was tried. Waiting while no bank is in contact would hold a round for banks that are merely absent, and one bank with another route would end the wait.
The history checker excuses exactly this case.

**Test.** `known_issue_round_waits_for_banks_that_reach_no_coordinator`.
