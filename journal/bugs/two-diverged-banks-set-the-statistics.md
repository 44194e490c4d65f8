# Two diverged banks of ten set the running statistics

**Found by:** a model tester.

**Symptom:** In one round, two banks of ten diverged to finite values. A published variance rose from 0.15 to between 7e8 and 1e19, and the accuracy fell from about 0.93 to between 0.52 and 0.82. Two banks that colluded could also
get there in steps, or take a variance to 0 with false codes.

**Cause:** The levels admit every change that over a ninth of the banks share, because two honest banks whose column changes its unit send the same. Each change is measured against the model, so a limit per round compounds.

## Fix

Version 4 of the rules gives each channel an [anchor](../../docs/models.md#anchors), and leaves the levels as they were. Take any codes of under a third of the weight.

1. Each code is at most 1, so a fill that reaches `majority` includes an honest bank.
2. A layer leaves `r * v + (1 - r) * s`. A fall below 31/32 of the layer's largest implies `s > v / 32`, and a rise `s > v`, whatever `r` is. So `varied >= majority` means that an honest input has over `v / 32`.
3. With the support `majority`, the levels admit at most about 17 times the larger of `v` and an honest bank's value. So `av` is 1, or within a constant factor of an honest input's variance, whatever the model had become.
4. `up >= majority` means that an honest input's mean is above `m`, so `am` rises only to that mean plus one bounded change. The same holds for a fall.
5. A statistic stays within the limit around the anchor, or where it was.

The limit of 128 deviations is the least power of two that admits a column in cents. An input that has never varied at a majority has no scale, and gets the absolute limit `2^24`.

## Measurements

Ten banks train a network with three normalization layers on the raw credit data, for 16 rounds of 30 batches, with the learning rate 0.1. Two of them use a larger one in the listed rounds. The crate's own code computes the
statistics; the weights are those of a run without divergence. A cell is the largest loss of ROC-AUC against the plain mean of that run, for the layer momenta 0.1 and 0.01. It is one seed, on which the rules were also chosen.

| Rate | Rounds | Version 3 | Anchors alone | **With the norms of the weights** |
|--:|---|---|---|---|
| 3 | 9 to 16 | .009, .005 | .009, .005 | .009, .005 |
| 10 | 1 | .049, .002 | .049, .002 | .022, .002 |
| 10 | 9 | .069, .031 | .069, .031 | .002, .003 |
| 10 | 9 to 16 | .069, .034 | .069, .034 | .015, .015 |
| 20 | 1 | .201, .179 | .201, .179 | .046, .013 |
| 20 | 9 to 16 | .276, .127 | .070, .067 | .001, .004 |
| 30 | 1 | .222, .368 | .003, .002 | .003, .002 |
| 30 | 9 to 16 | .375, .103 | .051, .034 | 0, .004 |
| 60 | 9 | .399, .271 | 0, 0 | 0, 0 |

## What was tried

- **Anchors alone** stop large divergence, but a moderate one stays within the limits. The histogram of norms is in the same sum, and shows it.
- **A bank that withholds the statistics of a clipped update**, on paper. If a fixed bound clips every bank, no statistics are ever sent. The service compares with the median instead.
- **Testing the limits after the norms had already removed the minority** let rare-looking channels rise to 1.5e11 in round 1 (.020 instead of .003). The limits now test the result with the minority.
- **`varied` only for a shallow fall** left channels without an anchor for ten rounds at the momentum 0.01, and a divergence in round 9 cost .079.
- **Only forbidding a fall against a majority's rise** let two forgers hold a variance at 1/700 of the true one. A quarter of the majority's result is now the floor.
- **Admitting a minority's change only in its second round**, on paper. Honest banks with the momentum 0.01 would be at 57% of the plain mean a round later, and colluders would only be delayed.

## What remains

Within the limits, over a ninth of the banks still set a statistic, since honest banks must: a variance of 16,384 times the true one mutes a channel. While a variance falls faster than any other of its layer, it looks like a rare feature's, and
has only the absolute limit. An honest minority beyond the limits, such as one with a column that is 1,000 times as large, is now omitted, and the rises of rare features wait as long as it takes part.

**Cost:** 80 codes per channel instead of 76, and 8 bytes per channel in the optimizer state and in the step.

**Tests:** `crates/proofgate-model/tests/model/anchors.rs`. Two of them also show the failure under version 3.
