# Raft's timeouts follow measurements

**Problem.** Raft ran on fixed times: a lease of 900 ms, and 3 s for a commit or an append. A [slow disk at a needed follower](bugs/slow-disk-of-needed-follower.md) stopped a round for good, and
[full links](bugs/open-thin-links-stall-a-round.md) caused elections. Four mechanisms started elections: openraft's timer, a watcher of the leader, a backoff that switched both off, and the resignation's own loop.

## What the libraries do

Read in openraft 0.10.2 and h2 0.4.21.

| Finding | Change |
|---|---|
| The lease, `election_timeout_max`, cannot change at run time. It also ends a read barrier, and makes a leader refuse writes as if it were none | It is set to 16 times `election_timeout`, and our timer decides. A write without a quorum waits one lease for it |
| A transfer to the current leader, handled locally, disables a follower's lease until its vote changes | That is how an expired timer lets openraft vote. Reads use ReadIndex, so no lease affects safety |
| A successor gets `election_timeout_min` to sync its log | That is now 9.6 s. The old leader waits for any successor, by the measured timeouts, and logs a failure |
| One heartbeat is in flight, and openraft never cancels it | An unanswered one is followed by another at its `RPCOption` time. Cancelling it at that time would fail at distant sites |
| Heartbeats shared a connection with entries and snapshots | Each has its own |
| A heartbeat's answer waits for no unsynced entry, but does wait for a write of the vote | The timer stands still during that write |
| Sleeping in h2's accept loop stops the whole connection | Only a refusal within 5 ms of the previous one pauses |
| h2's limit of 1,024 resets counts streams beyond `max_concurrent_streams`, and frames over 5 s after a reset. It does not count our refusals | None: the limit guards against floods, and an honest bank would only reconnect |

## Options

| Option | Verdict |
|---|---|
| No commit timeout; fail only on silence | A hung majority still answers heartbeats, and the round's driver raises its alarm only between commits. Kept for appends, whose resending helps no disk |
| Mean and variance, as in TCP | Commits are rare on a slow disk, so it would take minutes to adapt. Not built |
| The longest recent delay, measured also after the caller has given up | Chosen. Four operations reach any delay below the maximum |
| A longer lease after every new term | It would slow the second of two real failures. Only a late message of the deposed leader shows a false suspicion, so that counts instead |
| Refusing a pre-vote with an error | Tried. The answer also carries write claims, which `false_write_count_discards_no_log` needs. It is now an ordinary refusal |

## Results

Debug builds on four cores that also ran builds or tests, so only large differences count. Each figure is one run.

| Workload | Release 0.4 | Measured timeouts | And round time that follows commits |
|---|---|---|---|
| `site_lost_and_slow_disk.toml`, turnaround of each round | No round had ended after 100 s | About 92 s, 82 s; both exceed the checker's limit on stalls | 63 s, 54 s; no violation |
| `thin_links.toml` with 1,000,000 parameters and 30 s | 82 s, two leaders | 51 s, one leader | |
| `thin_links.toml` | An honest bank was refused; two leaders | | 152 s, every bank in; two leaders; stalls of 72 and 48 s against a limit of 46 s |
| Ten banks, 600 ms between sites | Seven leaders; the operator's set-up failed | | One leader; no violation |
| The same with 1,200 ms | The set-up timed out; no leader ever took requests | | One leader; 14 s; no violation |

The first step left a tick capped at 1 s while each took 4 s to commit, so a round of 8 s and its extension took 83 s. The leader now counts steady commit time toward the round trip that sets the cap.
It takes the shorter of two successive commits, so one outage does not raise it.

Every change of leader on thin links was a resignation of a leader that the others measured as slow. None was an election after silence, also with 0.4. Only the runs with long round trips
show what the longer lease gains. A wrong guess: that 6 Mbit/s would reproduce the 9 to 12 elections of the earlier report.

The gains of the single changes in the first table were not measured.

**Cost.** From the kill of a leader to its successor's first read took 0.79 to 0.94 s with 0.4, and 0.86 to 1.01 s now, over six kills each in alternating runs. The cause of the difference was not examined.

**Tests.** With the measurements switched off, `impaired_nodes::leader_serves_reads_and_writes_*` and `impaired_nodes::entries_commit_although_*` fail.
