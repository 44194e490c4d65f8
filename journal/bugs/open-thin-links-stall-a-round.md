# A round may not end if every site's link is too thin

**Partly fixed.** Found by a model tester. With 6 Mbit/s at every node and 2,000,000 parameters, a round had not ended after 270 to 360 s, in three of three runs. 0.3 stalls too, and 50 Mbit/s passes.

**Causes.** Repeated transfers kept the links full: coordinators received over 170 MB each for 40 MB of bodies. Heartbeats and Raft messages were seconds late, and leaders changed every 10 s. A log of every call showed these causes:

| Cause | Fix |
|---|---|
| Coordinators prefetched the mask sums of the empty accepted set, from all peers, and again after each timeout | A set is prefetched only if it has `min_participants`, and no stored body is pending |
| A late poll moved such a transfer to the leader's relay | It stays while its own connection delivers bytes |
| Concurrent parts of bodies and of mask sums all reached their timeouts of 10 s and 30 s | The timeouts start again while the link is busy |
| A verifier hedged each proof after 0.3 s with the whole body, from both holders, and again for each expired lease | The hedge waits for twice the round's longest successful fetch, and leases share a download |
| Those bodies shared a connection with Raft | They use the connections of the sums |
| A fold's timeout doubled from 0.6 s up to 18 s, where the fold needed over 25 s | After two timeouts, it gets the time that it needs at 1 Mbit/s |
| An abandoned fold went on beside its successor, unless that had more participants | Each request cancels the earlier ones |
| A fold was cancelled whenever a holder had been silent for 0.5 s | That silence doubles with each replacement |

Times from the deadline to the certificate, for eight banks, four coordinators and three ingest nodes on a busy machine. Each is one run:

| Code | 6 Mbit/s | 10 Mbit/s |
|---|---|---|
| Before acceptances [waited for their fold](receipt-before-fold.md) | | 107 s |
| After, with only the last fix | No receipt within 300 s | 194 s; over 240 s |
| The same with `election_timeout = "5s"` | No receipt within 240 s | |
| All fixes but those of the prefetch, the relay and the verifiers' hedges | No receipt within 300 s | |
| All but that of the hedges | 297 s; twice over 520 s | 124 s; 167 s; over 520 s |
| All | 268 s; 316 s | 124 s |
| All, and the timeout for hung reads; a debug build | 365 s | 142 s |

**Cost.** One slow fetch delays a verifier's hedges for the rest of the round.

**A regression, fixed.** Leases shared only a download's success, and repeated a failed one in series. With hung reads at both holders, a model tester's rounds took 54 to 74 s instead of 22 to 39 s. They now share the failure too.

## Open

With the [one failure detector](../failure-detector.md#measurements), one run of `workloads/thin_links.toml` had one leader and every bank, and ended 135 s after its deadline. Its longest stall, 62 s, exceeds the checker's limit of 46 s.
A later run took 119 s, with a stall of 49.8 s from the deadline to the first answer. The bodies and their copies need 42 s on those links, and all eight share them from the start, so none is complete earlier. A fold then moves a sum per pair of sites to each
coordinator, at 7.5 s each. Meeting the limit needs uploads in series, and a priority for folds on the link.

Full links caused 9 to 12 elections per round at 6 Mbit/s. The lease now [follows the measured delays](../raft-timers.md), but a leader that measures as slow still resigns: once in a run of `workloads/thin_links.toml`. Each new leader had the submissions verified again, and started the fold again.

That part is fixed: the evidence is in the log, and a new leader [continues the running folds](../pipelined-folds.md), which have no timeout any more. The three fixes of folds in the table above are gone with it. The runs at 6 and 10 Mbit/s
were not repeated.

A bank names each node whose status is over 1 s late, which raised a false `unreachable_from_banks`. The named node is now asked whether that bank's handshake or call has arrived (`stall_reports::node_behind_a_full_link_*`).
No run on full links has raised it since, but [two on starved ingest nodes](../flow-control.md#the-overload-matrix) have.

**Tests.** The fixes have `folding::slow_fold_is_never_restarted`, `folding::new_leader_continues_the_folds_of_the_previous_one`,
`folds::verdicts_and_a_running_fold_outlive_their_leader`, `finalization::mask_sums_are_prefetched_only_for_a_set_that_may_be_final`, `recovery::bulk_call_times_out_only_once_the_link_is_idle` and `fetch_state::tests`.
Further tests are `recovery::bulk_call_on_a_busy_link_*`, `fetch::tests` and `relay::tests`. The last checks when a call is relayed, without a connection.
