# Gradient-boosted trees

[docs/trees.md](../docs/trees.md) is the guide. [queries.md](queries.md) has the noise, the digits and the ledger, on which this builds.

## The problem

Fraud teams use XGBoost. 100 trees of depth 6 need 600 sums in sequence, each of which depends on the last. A `vector` query per sum would need 600 approvals, use up the quota of attachments, and spend 0.3 s per sum on its orders.

## Who chooses the splits

| Option | Against |
|---|---|
| The operator, with an order per level | The approvals. An operator could also ask for any node, such as one that holds a single record |
| The operator, with an order that an approved plan permits | A new kind of order in the state machine and the audit. Banks would have to check each split anyway |
| **Every bank, from the certified sums** | Each bank downloads every sum. A late reader needs all of them, which limits a training to the 1,000 rounds that a task can retain |

A training is one attachment and one `resume --rounds N`. Nothing in the replicated state, the nodes or the formats changed. `TreeTraining` is a pure function of the query and the results, and the bank, the operator and the offline audit share it.
Splits use only additions, multiplications, divisions and square roots, so all machines find the same ones. Gradients need `exp`, but stay within one bank.

A round has one level, also if the tree has stopped growing, so the number of rounds is known at the approval. The first round sums the labels, for the intercept: from 0.5, a rate of 0.001 would take about 60 trees at a learning rate of 0.1.
Only the smaller child of a split is summed, and its sibling is the rest of the parent. The cuts are public, so they cost no budget.

## What the sums reveal

Asking for one child only does **not** protect a bank that drops out. The parent's histogram of the split feature already has that child's bins. If the child is summed without bank `b`, the difference is `b`'s exact histogram of that feature. Leaving the
feature out does not help, since every other feature has the child's total. Growing each tree with one set, and changing the set between trees, fails too: at a small learning rate, successive roots have nearly equal hessians.

| Option | Against |
|---|---|
| Rely on the noise | It hides a record. A bank with a million records is far above it |
| Banks check the participants of the last round | Too late: that sum is already known |
| Drop the tree after a dropout, and continue with the rest | The sum without the bank is known by then, and so is the next root |
| **Every round needs every bank** | One absent bank stalls the training, and one that is gone ends it |

So the task has `min_participants` equal to its roster. A majority seals a round only with that many accepted banks, and nothing is unmasked without the seal. The bank enforces each part:

| Attempt | What stops it |
|---|---|
| A leader leaves a bank out, or closes early | The round is aborted before its seal |
| Admins lower `min_participants` | The bank compares it with `bank_count` in the signed announcement, and with the roster that it has followed through the operators' chain |
| Admins revoke a bank, or swap it for another | The ledger's entry has a digest of the task, the roster and the bank's binned records. Any change is refused |
| Admins start again without a bank, under a new name, in a new task or after a restore | The ledger has the roster of the last training. Another one needs `allow_changed_banks`. Since all banks must answer, one refusal is enough |
| Admins attach the query again with another first round, or insert another query | Each result must be of the same query and first round |
| A bank restarts with a newer extract | The digest of its records. Sibling subtraction would be wrong, and the difference would reveal the new records |

Not covered:

- Admins who rotate a bank's key to their own, or replace the coordinators. They could answer with zeros in that bank's name.
- Colluding banks. Their own histograms are known to them, and they can steer the splits.
- Two trainings between which only one bank has changed its records, and a comparison with a `stats` query of other banks.
- A feature that identifies a bank. A split on it gives that bank's histograms of all other features.
- A `max_records` between the two largest banks' counts, in one of two trainings with noise. The difference is what the largest bank has clamped. Refusing instead would reveal its count. A model that reviewed the code found this and the one before.
- Without noise, the pooled histograms themselves. Deep nodes have bins with one record.

## The noise

A record is in one node of a level, and in one bin of each of `F` features. Its gradient `g` has a magnitude of at most 1, and its hessian is `|g| * (1 - |g|)`. The pair `(g, 3h)` has an L2 norm of at most 1, so the hessian's noise is a third of the gradient's, at no cost.
Sums are exact in units of 2^-30, and only a bank's totals are rounded to 2^-10; with a rate of 0.001, rounding each record would lose the negatives. Rounding adds less than one unit to each value. So a level has the sensitivity `(1024 + 2) * sqrt(F)` in those units,
and the cost `rho / N` for `N` rounds. The model so far is a function of earlier sums, so the costs add.

The ledger is written before each answer, with the cost so far, and the bank starts only if the whole training fits its budget, which it then [reserves](bugs/query-spends-the-budget-of-a-training.md). A round that repeats a level gets the same answer, and [is free](bugs/aborts-spend-the-privacy-budget.md).

All `n` banks are required and half are assumed honest, so the sum has 1.41 times the noise of a trusted party, **for any number of banks**.

The split finder knows the variance. It first makes the totals of all features agree, which halves the variance of a prefix sum at the middle, and removes most of it at the far end. It then shrinks a child's weight toward its parent's,
and subtracts from each gain what fitting the noise is expected to add. Without noise, all of that vanishes, and the predictions are within 1e-4 of XGBoost's on the same bins.

ROC-AUC with `epsilon = 1`, 10 trees of depth 3 and two banks. The constant was chosen on these held-out rows; from 40 to 300, runs differ by more than the constants do.

| `PRIOR_PRECISION` | Credit data, seeds 1 to 3, twice | Seeds 4 to 6, mean | Synthetic data, mean of 3 |
|---|---|--:|--:|
| The noise is ignored | 0.50 to 0.65 | | |
| 2 | 0.707 to 0.744 | | |
| 10, the first guess | 0.728 to 0.761 | 0.742 | 0.652 |
| **40** | 0.747 to 0.765 | 0.747 | 0.679 |
| 100 | | 0.749 | 0.679 |
| 300 | | 0.747 | 0.676 |

## Speed

With 50 banks on 4 cores, an answer cost about 35 ms of CPU at depth 2, and 83 ms at depth 6, which has 16 times the coordinates. That counts the bank and all nodes. Proving and verifying are the top of the profile; encoding the digits and finding the splits take under 1% each.

A round costs the task's whole dimension, of which a tree of depth 6 uses a third. Spreading the last levels over several smaller rounds was not built. From those two figures, half the dimension and 7 rounds per tree would save 17%, and a quarter with 10 rounds 6%.

The run of 100 banks and 601 rounds took 423 s on 15 shared cores, and 4,360 s of CPU, so ten minutes need over 7 cores. The nodes then held 470 MB together. They were a release build from before this feature, which needs no change in them.
