# Banks that only reported a metric drove the bound to its floor

- **Found by** a model tester.
- **Symptom.** Four banks of seven submitted the unchanged model. The bound fell by a fifth per round to 0.0001, and the other three kept 0.1% of their updates. The bound on the statistics fell to its floor too, and with sizes the step gain was at its maximum.
- **Cause.** A norm of 0 counted toward the medians.
- **Fix.** Version 4 of the rules omits the first bin of the weights' histogram, and as many banks from the first bin of the statistics'. If fewer banks remain than a rise needs, the bounds stay as they are.
- **Rejected, on paper.**
  - Following the median of however few banks train. They can lower the bound but not raise it, so it would end at 1.5 times the least norm that they ever had.
  - A flag for exactly unchanged weights. Arithmetic such as `(w * n) / n` leaves rounding errors, whose norm is still below the first edge.
  - A threshold relative to the bound. The first bound is a guess, so small honest updates would all be idle.
  - Omitting the whole first bin of the statistics. With frozen layers every bank is there, and that bound must still fall.
- **Cost.** While under a third of the roster trains, by default, the bound does not adapt. Nor does it if all norms are below 1.5e-5, which needs a fixed `l2_bound`.
- **Tests.** `idle_banks_change_no_bound_and_no_step_gain`, whose control is version 3, and `bounds_stay_while_too_few_banks_train`.

## Why the rest cannot be fixed

**Attempt:** follow however few banks train. The crate does that if `min_participants` is low enough, so `few_trainers_set_the_bound_if_min_participants_admits_them` runs both rules. Three of 11 banks report a norm, and eight are idle:

| The three report | The bound that stays | The bound that follows them |
|---|---|---|
| 0.00003 | 8 | 0.0001 |
| 100,000 | 8 | 10,000 |

1. Honest trainers with those norms need the right column: a bound of 8 drowns the small updates in rounding noise, and clips the large ones.
2. Hostile ones send the same bytes, and the idle banks are the same. The right column then keeps 0.1% of an honest update of 0.1 in the next round, which is this bug again. Or it lets three banks move the model 1,250 times as far.
3. A rule sees the same input in both cases, so it fails in one. Restoring the last bound of a quorum comes a round too late, since a round's bound is announced before anybody trains. Following only part of the way fails in both.

Only the operator knows whether so few may be trusted, and `min_participants` says so. `l2_bound` needs no trust at all.

A majority that only decays its weights sends the same norms as a majority whose training has converged, where the bound must fall. The remaining banks are then a minority with large updates, which the bound exists to clip. `min_l2_bound` is the operator's floor.

**Checked by another model:** the first argument is valid for every rule, since honest and hostile trainers send the same bytes: a bound that follows a few banks can be set by as few hostile ones. It does not derive the threshold, which is the operator's choice.
The argument about decay covers only rules that read the norms; the sum of pure decay is a multiple of the model, and nothing here excludes a rule that tests for that.
