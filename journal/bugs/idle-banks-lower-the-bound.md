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
