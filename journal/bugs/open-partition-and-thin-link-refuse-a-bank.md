# Two impaired coordinators can cost a bank its round

**Open.** Found by `proofgate simulate --random 277079`, one of 112 seeds. It fails in 8 of 9 further runs, and in 5 of 6 with the code before acceptances [waited for their fold](receipt-before-fold.md).

Four coordinators take the bodies of 300,000 coordinates. In round 2, banks do not reach the leader from 1.15 s before the deadline, and a follower has 5 Mbit/s from 0.1 s before it. Both faults outlast the body window.
Bank 11 submits 1 s before the deadline, and gets `body_missing` 6.4 s after it.

**Cause.** Unknown. No fix has been tried, and there is no test besides that command.
