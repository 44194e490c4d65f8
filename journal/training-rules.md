# Version 2 of the training rules

## Problem

- One bank in ten that sent two columns in cents took a BatchNorm model from a ROC-AUC of 0.95 to 0.74, and the report counted no clipped bank.
- One hostile bank in 32 took a running variance to 1/256 in one round. The floor of the bound on the statistics was 32, where honest codes are below 1.
- Half of one round's participants raised the L2 bound from 0.15 to 10,000, for 47 rounds.
- With banks of unequal size, the bound leaves the largest a tenth of its update.

Rounds of release 0.2 must replay and pass audits under their own rules, and its banks should keep working where they can.

## Where the version lives

| Option | Verdict |
|---|---|
| In every announcement | Locks out every bank of 0.2, although only the statistics change what a bank computes |
| An operation that turns the rules on | A second kind of setting, and a cluster that never sends it stays unsafe |
| **In the settings; a plan shows it only if it has statistics** | Coordinators and auditors have the signed settings, so no leader can choose the rules |

The state before the first order must keep the old defaults, or old logs would replay differently. Every cluster must be resumed before it trains, so the operator's client orders the version then. Stored settings cannot tell
`optimizer = "fedavg"` from an omitted key, so a cluster that was ever configured keeps its optimizer.

## Statistics

A simulation with 20 banks, 20 rounds and three seeds on the credit data, in which all rules share the weights of one plain FedAvg run. Cells are the lowest ROC-AUC of the last four rounds. The attacker is one bank, which picks
in those rounds the worst of several directions on 600 rows of its own. The rare features are four informative flags that one bank each has.

| Rule | Raw features | With the attacker | Honest banks clipped | Rare flags, raw | Rare flags, standardized |
|---|---|---|---|---|---|
| Arithmetic mean | 0.7395 | | | 0.7411 | 0.7412 |
| Version 1 | 0.7395 | 0.363 | 0 | 0.7411 | 0.7412 |
| 2 times the median of the largest codes | 0.7399 | | 22% | 0.7067 | 0.7060 |
| **3 times** | 0.7398 | 0.726 | 14% | 0.7066 | 0.7059 |
| 4 times | 0.7397 | | 9% | 0.7066 | 0.7057 |
| 3 times; an input of 0 leaves its variance unchanged | 0.7398 | | 14% | 0.7456 | 0.7059 |

- Halving at most was not enough by itself: it does not stop a variance from growing, and a persistent attacker halves it again in each round.
- The bound follows the largest code, not the L2 norm, because one channel is enough to ruin a model, and an L2 bound grows with the number of channels.
- With the multiple `k`, a share `f` of the banks overcomes the others once `k * f > 1 - f`. With 4, one bank in five would.
- **The first version lost 0.035 on rare features**, which the service cannot tell from a column in the wrong unit. The bank can: a constant input leaves exactly the layer's retention of the variance. The next section has the rule that replaced it.

On a cluster, the model with one bank in cents now stays within 0.001 of its control in every round, and each of those rounds counts one clipped bank.

## Rare features

The first rule left a variance unchanged at a bank that recognized its input as constant: an input of 0, or two constant inputs, in `float32`. A single standardized feature and half-precision statistics still lost their
variance, which release 0.2 kept. The rule also ran under version 1.

A layer leaves `r * v + (1 - r) * s` of the model's variance `v`, where `s` is the batches' variance. No tensor states `r`, so one channel cannot show that `s` is 0. Only the last option was built:

| Option | Verdict |
|---|---|
| A wider tolerance for half precision | A variance of 1e-4 looks constant from the initial 1. All banks would leave it unchanged forever |
| A clipped bank may veto any fall | A hostile bank, or one in cents from round 1, inflates a variance in the warm-up and then holds it |
| The same, for the steepest fall of each layer | It holds that channel |
| `r` from the bank's previous round | Needs state at the bank, and equal step counts |
| **Replay the decay for the common momenta, and send it as a third code** | A false match costs nothing unless another bank raises that variance |

The service omits the third code while the second is positive, and divides a rise by `1 + decay`, which is at least the share of the banks whose input varied. Without the division, one owner in 20 raises a variance by a twentieth of the bound
per round, where version 1 gave it 32 twentieths.

The simulation above, with four standardized flags, and with exact recognition of constant inputs. The attacker can also forge the third code:

| The flags at the other banks | Version 1 | 3 times the median | With the third code | That, with the attacker |
|---|---|---|---|---|
| Absent | 0.7370 | 0.6954 | 0.7448 | 0.726 |
| At 0.2% of the owner's rate | 0.7437 | 0.7318 | 0.7391 | 0.698 |
| At 1% | 0.7475 | 0.7445 | 0.7448 | 0.696 |
| At 10% | 0.7693 | 0.7692 | 0.7692 | 0.739 |
| No flags, raw features | 0.7395 | 0.7398 | 0.7398 | 0.724 |

**The second and third rows still lose 0.005 and 0.003.** One bank there has 100 to 500 times the others' variance, which is also what a column in the wrong unit gives. No rule that sees only the statistics can admit one and refuse the other.
The attacker gains more with flags than without, and the cause was not examined.

The first replay passed its unit tests and failed on a cluster with a real `bfloat16` layer: on a CPU, PyTorch rounds the retention 0.9 to the dtype too. With both retentions, a standardized flag that one bank in eight has
keeps a variance of 2.1 to 4.3 in all three dtypes, where its owner has 4.3. The first rule had another fault: it took two small variances for constant inputs, and left one at 0.2 instead of 1e-4.

## Momentum

The condition for the default was that no documented model loses more than 0.005. In floating point, with momentum 0.5 from the first round and three seeds:

| Model | Without | With |
|---|---|---|
| BatchNorm, raw; standardized | 0.7695; 0.7693 | 0.7690; 0.7681 |
| 100 banks, clipped: honest; sign flip; collusion; backdoor | 0.7627; 0.7521; 0.7591; 0.7553 | 0.7716; 0.7632; 0.7677; 0.7679 |
| Embeddings, with SGD; with DP-SGD | 0.7512; 0.7322 | 0.7599; 0.7384 |

**Flower's quickstart failed the condition.** Its first step takes the model from chance to 0.90, and repeating half of that step overshoots. Accuracy over five seeds:

| Momentum from | Round 2 | 3 | 4 | 5 | 6 | 7 |
|---|---|---|---|---|---|---|
| Never | 0.936 | 0.959 | 0.966 | 0.970 | 0.969 | 0.972 |
| Round 2 | 0.927 | 0.938 | 0.952 | 0.966 | 0.966 | 0.967 |
| Round 3 | 0.936 | 0.966 | 0.970 | 0.967 | 0.967 | 0.974 |
| **Round 4** | 0.936 | 0.959 | 0.969 | 0.971 | 0.973 | 0.976 |

The default therefore starts in round 4, with the other limits. A `momentum` that the operator sets applies at once. The count is of the cluster's rounds, so a model that is loaded later has momentum from its second round.
