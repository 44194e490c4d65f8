# History checker

## Problem

A test that calls the service's own code to compute the expected model shares the service's bugs. The checker was therefore
written from the requirements, `docs/architecture.md` and `docs/models.md`, without reading any other crate. It must also
raise no false alarm in hundreds of random fault runs, since nobody investigates a check that fails for no reason.
Current figures are in `docs/history-checker.md`.

## Updates in the history

| Option | Size at 3,000 x 2,000,000 x 3 | Verdict |
|---|---|---|
| Literal `i16` vectors | 36 GB | Kept for small runs only |
| Each bank process records a partial sum | Small | Rejected: the sum depends on the accepted set, and the bounds could not be tested |
| A descriptor, regenerated by the checker | About 150 bytes per update | Chosen; about 6 s to check on 32 loaded cores |

The generator uses SplitMix64, integer sampling and only correctly rounded floating-point operations, so all machines agree.
Its "Gaussian" is a sum of three uniform integers, and has no tail beyond three standard deviations. The goal was 10 ms at
2,000,000 coordinates; dense kinds take 12 to 17 ms under load. The likely cause is the running norm budget, a serial dependency
that also guarantees the L2 bound for any parameters. It was not profiled, as generation is off the measured path.

## Faults: two estimates instead of one

Fault times are approximate, and one interval cannot serve both directions. A wide one reports a receipt signed just
before a crash; a narrow one reports a bank that was excluded just after a restart. Safety checks therefore use the time in
which a node was certainly down, and liveness checks the time in which it was possibly down.

"No receipt arrives while a majority is down" is wrong, because a survivor may deliver one. The rule is that a majority was
not down for the whole interval from sending to receipt.

The cost: two faults of different coordinators within `recovery_s` count as an outage of a three-node cluster, and excuse an
excluded bank. The report still shows it as `honest_in_aggregate` below `honest_on_time`.

## Scanner

| Option | Assessment |
|---|---|
| Fixed 32-coordinate windows | Not built. A sparse window is nearly all zeros and matches any zeroed page |
| Aho-Corasick over distinctive windows | Not built. Sparse updates need windows of 2 to 8 KB, so 30,000 updates in 11 encodings come to hundreds of MB of patterns, at about one automaton state per byte |
| Rabin-Karp over four window lengths, confirmed by SHA-256 | Chosen. Under 100 bytes per window, whatever its length |

Scan time was expected to be independent of the number of windows. It is not: 1 GiB takes 0.6 to 0.8 s for 3,000 updates and 2.2 to
4.4 s for 150,000, probably because the filter outgrows the cache.

Entropy of the values alone would accept `1, 2, 3, ...`, which also occurs as a list of bank ids. The differences must pass too.

## Mistakes

- The first format stored `l2_bound` as an integer. The announced bound is on the squared norm and need not be a square.
- The first outage rule counted dedicated ingest nodes. Coordinators take over their work, so their loss excuses nothing.
- A literal initial model did not survive a history file. Serde buffers tagged enums through `f64`, so the shortest decimal of an
  `f32` was rounded twice: `-7.038531e-26` came back one unit in the last place off, which changes the model hash. Weights are now
  written as `f64`.
- A majority can fail after a recorder has read round N+1's announcement and before it has read round N's certificate. The first version
  would have reported `strict_order` and `exactly_once` for that.
