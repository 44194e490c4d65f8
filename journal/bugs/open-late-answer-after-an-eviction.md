# Open: a bank can wait 16 s for its answer after an eviction

Found by CI on `519adf51`: in one of the 25 evictions of `eviction_under_load`, the last bank had its answer after 16.5 s, against a limit of 10 s. The command took 3.0 s, as it does with a paused coordinator, and the next round opened after 3.2 s.
The machine was otherwise idle. In 100 further evictions, the longest wait was 4.6 s.

**The cause is unknown.** A bank closes a silent connection after 16 s, and gives up a handshake after 15 s, so one of its calls to the paused coordinator probably has no hedge. Reading the paths of a submission and of a refusal did not find that call.
[An earlier check](../eviction-recheck.md) saw waits of up to 16.1 s, and blamed the load. A regression is not excluded.

A copy of the test paused the evicted coordinator in every cluster, and was to print each bank's calls after a wait of 10 s. In 450 evictions, 18 at a time on 32 cores, the longest wait was 4.04 s.
So a paused coordinator alone does not cause it. One call has no hedge by reading: a bank that uploads an accepted body again does not poll for the certificate meanwhile. Nothing ties it to this failure.

At a load average of 55 on 8 cores, the same copy saw waits of 11 to 16 s, and two rounds of 1.5 s with too few banks. The command alone took up to 10 s there.

The test is unchanged, and can fail for this.
