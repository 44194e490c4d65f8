# Unexplained observations

Found by models' checks of the promises, and **open**. None was reproduced, so none has a test.

- Honest banks were refused without a known cause: at seed 1716, after a pause of 1 s that ended just before the deadline, and in up to 0.7% of the submissions of [one check](../promise-check-membership.md).
  A round after an eviction accepted no update. A [silent bank now gets its whole window](silent-bank-refused-after-one-second.md), which may explain some.
- The previous model came 8 s after an eviction, [starved nodes](../finalization.md) made 10 decisions per second, and receipts took 14 s [at 350 ms and 1% loss](../wide-area-runs.md).
- In `simulate --random 276019` on a starved machine, with the former leader's port firewalled, a bank got its round of 5 s only 6.6 s after its scheduled submission, and was `late`.
- In `simulate --random 378015`, at a load average of 237, a bank that sent 0.49 s before the deadline was `late`. A follower's link to the leader was cut 0.3 s later. No history was kept, and 12 further runs passed.
- In 1 of 100 evictions at a load average of about 100, all three banks were `late` in the next round, which lasted 1.5 s. All were answered 1.4 s after the first had joined.

**Not tried.** A seed now draws another workload, so the runs before release 0.3 cannot be repeated as they were.

A panic in `ClusterState::apply` would also recur on every replica at every start. No input that causes one is known.

## Leads of model testers

- Two leads were real, and are fixed: [a saved refusal that did not verify](leaver-signs-a-later-refusal.md), and [a body discarded after one failed read](read-error-discards-a-body.md).
- By reading, a new disk that gets its snapshot before the file `restart` may never get that file, if the restart's operator is revoked.
- Killed submissions leave `.tmp` files in a bank's state directory.
