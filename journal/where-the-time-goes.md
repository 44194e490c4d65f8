# Where the time goes in the real round

## The question

In `bad_day.toml` on eight machines, how far is each phase from the hardware's limit, are the machines busy or waiting, and why are the last banks last? One machine has neither the network's cost nor machines of unequal speed.
The cluster is that of [the earlier runs](bad-day-runs.md#method).
