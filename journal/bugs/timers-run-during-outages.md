# Timers run during outages

Found by a model tester. A leader that survived an outage of the majority left no recovery window, expired uploads at once, and after 10 minutes aborted the round as
`data_lost`. Its delayed ticks also raised `fast_clock`. Too few nodes for a body ended in `body_missing`.

**Cause.** The driver never learned that a commit had failed, and every pause had a limit, whatever its cause.

**Fix.** A failed commit, a new term, no majority of heartbeats or of flushes, and too few nodes for a body are outages, which banks cannot fake. Their ticks count 0 ms,
and no timer runs. The limit on extensions is part of the replicated state, so past it the leader withholds the deadline entry instead. A late tick alone is no outage: on
slow disks every tick is late, and the round would never close.

**Test.** `scenarios::outages`, `impaired_nodes::coordinators_without_space_*`.

**Still open.** An overload extends the deadline by one round duration at most, and then [delays the round](../cpu-overload.md) by 10 minutes at most. Banks can cause one, and the service cannot tell theirs from
its own, so without a limit they could hold every round. `outages::known_issue_round_stays_open_*` shows it. The figure `extension_s` counts extensions only, not the time for which an outage stopped the clock.

**Cost.** A round whose nodes have no space waits for the operator. Overloads keep their limits.
