# The step gain

## Problem

With sizes, 100 log-normal banks reached a ROC-AUC of 0.798 where FedAvg weighted by size reaches 0.857. The target was a gap of 0.03. The [class floor](weight-classes.md#the-review) of 25 costs part of that, but it is what hides
a heavy bank. The rest is speed: the median bank sets the bound, so every step is short, and the model still improves in round 30.

## Method

A floating-point simulation of the rules on the task of `examples/unequal_banks.py`, with Adam. It used the seeds 100 to 109; the docs report 0 to 4, which were run with the gain only after the rule was fixed. Cells are means of
seeds 100 to 103. *Heavy attackers* are the largest banks that make up 5% of the weight. They send the negated mean step at the full bound, and report a norm of zero.

## Fixed values

| Change, alone unless combined | ROC-AUC | With heavy attackers |
|---|--:|--:|
| The reference | 0.865 | |
| None | 0.810 | 0.797 |
| Classes from the squares of the sizes | 0.814 | |
| Class floor 3 | 0.827 | |
| Momentum 0.8; 0.9 | 0.819; 0.815 | |
| Learning rate 2; 3; 4; 6, from round 4 on | 0.822; 0.830; 0.835; 0.824 | 0.815 for 3 |
| `l2_multiple` 3; 6 | 0.822; 0.833 | 0.811 for 6 |
| Class floor 13 and learning rate 2 | 0.824 | |
| Class floor 3 and learning rate 2 | 0.838 | |
| `l2_multiple` 3 and learning rate 2 | 0.835 | 0.819 |
| `l2_multiple` 4.5 and learning rate 2 | 0.843 | |

The first guess was that the classes were too coarse. They are not: even the floor of 3 gains less than a learning rate of 3. What counts is the product of the bound and the learning rate, and the target needs about 6.

A fixed value is unsafe, because sizes do not say how long banks train. Ten banks that each take 20 steps are not clipped, and a learning rate of 3 takes them from 0.808 to 0.785.

## Following the reports

Let `s` be the upper quartile of the reported norms over their median, clamped to 1..2. It is about 2 for the 100 banks, and 1.1 for banks with equal step counts. The report is in the certificate, so no format changes.

The last column is another task: the convolutional network of Flower's quickstart at ten banks with 10 to 700 images, and steps in proportion. It converges in four rounds. The cell is the lowest accuracy
from round 4 to 10 in any of four seeds.

| Factor on the bound | Learning rate | From round | ROC-AUC | With heavy attackers | With 20% of the weight | Lowest accuracy |
|---|---|--:|--:|--:|--:|--:|
| 1 | 1 | | 0.810 | 0.797 | 0.744 | 0.960 |
| 1 | `s^2` | 2 | 0.838 | 0.823 | | |
| `s` | `2s - 1` | 4 | 0.840 | 0.823 | 0.758 | 0.814 |
| `2s - 1` | `s` | 4 | 0.840 | 0.820 | 0.726 | 0.945 |
| `s^2` | `s` | 4 | 0.844 | 0.821 | 0.635 | |
| `1.5s - 0.5` | The same | 4 | 0.840 | 0.822 | 0.744 | 0.932 |
| **`1.5s - 0.5`** | **The same** | **2** | 0.844 | 0.827 | 0.744 | 0.950 |

- A learning rate leaves the attackers' share of a step as it is, but 3 oscillates: with momentum 0.5, it is the limit of stability if banks train to convergence. A small perceptron on the same digits did not show this.
- A larger bound cannot overshoot, but strengthens attackers. With 4 times the bound, 20% of the weight nearly win.
- One factor of up to 2.5 on both is inside both limits. Attackers with 20% leave the model where they left it before, but that now costs 0.10 instead of 0.07.
- Waiting for the warm-up, as momentum does, seemed safer and was worse on both tasks.

Over ten seeds, the chosen rule is 0.021 behind the reference, against 0.057 before. Ten banks go from 0.833 to 0.843, and with equal step counts from 0.808 to 0.810.

## What it costs

A model that overfits does so sooner. The embedding with 2,000,000 parameters peaks at 0.70 with or without the gain, but by round 5 instead of round 20. In round 30 it has 0.666 instead of 0.695; the reference has fallen to 0.683.
LoRA loses 0.004 for the same reason.

The gain multiplies the median *before* the rules for a rise. Applied afterwards, it would let fewer than two thirds of `min_participants` multiply the bound in every round.

## Version 3

A quarter of the participants could set the gain, and so make the step 6.25 times as long. The upper norm is now that which a third of the participants reach, and over half of `min_participants`, which by
default is over a quarter of the roster. That norm is nearer to the median, so the slope went from 1.5 to 3. In floating point, on seeds 0 to 4, ten banks stay at 0.841, and 100 go from 0.8404 to 0.8398.

With just `min_participants` banks in a round, the upper norm is the median, and there is no gain. False norms still move both ranks among the honest norms, as they do without sizes for the median.

Taking the lower third as the denominator would have kept the gain in such rounds, but a quarter could then raise it with norms of zero.

On clusters, over five seeds: ten banks 0.8408, with LoRA 0.8081, with two light attackers 0.8481; ten equal ones 0.8343; 100 banks 0.8395, against 0.8400 under version 2.
