# The credit experiment and the Python package

Current figures are in `docs/training-results.md`.

## Choosing the bound

The first question was whether the default `l2_bound` (1 for this model) is enough against attackers. A floating-point simulation with clipping,
seed 0, gave the ROC-AUC after 60 rounds:

| Attack | Bound 1 | Bound 0.3 |
|---|---|---|
| None | 0.7674 | 0.7670 |
| Sign flip | 0.7354 | 0.7605 |
| Collusion | 0.7579 | 0.7651 |
| Backdoor (recall with the trigger; 0.45 without an attack) | 0.7614 (0.01) | 0.7606 (0.03) |

The median honest norm is 0.21 to 0.25, so the default gives each attacker the weight of four honest banks. The bound 0.3 was chosen on this seed,
which is one of the three that are reported; no other value was tried. The cluster then reproduced every figure of this table that it ran, to four digits.

A wrong guess: collusion on inverted labels at the full bound was meant to be the strongest bounded attack. The clipped sign flip does more damage.
No search for an optimal attack was made.

## Runs that failed

The first two runs used `min_participants = 2` and let late banks drop out. With a load average near 300, the second run lost more than 10,000
submissions to its 8 s deadline, so its result would have measured the machine. The experiment now sets `min_participants` to the number of banks, and repeats an
aborted round with the same weights. The first complete run repeated 69 rounds, for 1,260 published ones. A second complete run, on a later
commit, gave the same ROC-AUC within 0.0001 for every scenario and seed.

## Tensors across the language boundary

| Option | Verdict |
|---|---|
| The `numpy` crate, borrowing arrays | Not built: a transposed array is read in memory order, it has no bfloat16, and another thread can change the array once the GIL is released |
| `tobytes()` in Python, borrowed by Rust | Chosen: one copy gives row-major order and an immutable snapshot, for every dtype, with no unsafe code |

The median overhead was -5.9% to 8.5% at 2,000,000 coordinates, where the proof runs on 32 cores and the noise is as large as the effect. In the same three
runs, the worst 10th percentile was 12.6% and the worst 90th was 11.4%. At 4,096 coordinates no quantile exceeded 4%.

## Flower's lists

A `NumPyClient` gets its arrays by position, and a model's tensors are sorted by name. Passing them in name order would silently swap tensors of equal shape,
and would put "10" before "2". The adapter sorts positional names numerically, and refuses named tensors without `tensor_names`.

## With the adaptive bound

The default bound now follows the median, so the scenarios with the fitted bound of 0.3 were removed. The default gives 0.7534 under sign flips, against 0.7544 for the fitted bound and 0.7355 for the former default.

The goal for Flower's quickstart was to be within 0.02 of plain FedAvg by round 3. The mean gap is 0.016, but two of three seeds are 8 of 397 images behind, which is 0.0202. The whole cause is round 1, whose bound has no median to follow.
A larger first bound would remove it, and would give attackers more in that round; it was not tried.

A network with a 2,000,000-parameter embedding, BatchNorm on raw features and Adam at five banks stayed within 0.001 of plain FedAvg in each of six rounds (one seed; 0.7730 against 0.7731 at the end).
