# Review of the trees, the held deadline, the signer and the statistics

A model that wrote none of it reviewed `8cf81ef4..a14c2c1f` for wrong results, lost data, leaks and refusals of honest banks. It worked by reading; only findings 1 and 6, `benches/far_bank.py` and 15 tests of the model were run.
The states are those at the time of the review.

## Findings

| | Severity | Finding | State |
|---|---|---|---|
| 1 | Medium | Two like Keras branches were swapped without an error if they differed by a slice, an output of a split, a dilation or the order of a subtraction. Outputs differed by up to 6.4 | [Fixed](bugs/keras-variables-are-swapped.md#branches-with-equal-inputs-and-activations). `Lambda` layers that differ in a constant remain |
| 2 | Medium | Admins choose `max_records`, and with noise each bank clamps its values to it. Take two trainings of the same banks and records, one with a limit between the counts of the two largest banks. Their first sums differ by the largest bank's own count less that limit, and so for each clamped bin. No guard applies, and statistics have the same gap | Reported |
| 3 | Medium | A split on a feature that identifies a bank, such as a country, publishes that bank's histograms of all other features. The noise hides only a record | Reported |
| 4 | Medium | The ledger pins the set of banks before any sum exists. If one bank never answers a first training, the others refuse the next one without it until they set `allow_changed_banks`. That key then admits every later change, also without the consent of the bank that is left out | Reported |
| 5 | Medium | One overloaded upload target now stops every body window, and its queue of handshakes counts as an overload. So one bank that polls without its body, together with unauthenticated handshakes at one node, holds a closed round for 10 minutes. That took most ingest nodes before | Reported |
| 6 | Low | The new tests of forged codes filled each side as a whole. The old ones also set its levels and flags against each other | Fixed by `inconsistent_codes_of_one_bank_in_32_move_a_variance_little`, which passes |
| 7 | Low | A flood does hold an open round while any bank has a submission logged or decided every 10 s; one bank can supply a minute of that. The time is taken from the 10 minutes for which a backlog pauses the body window | Reported |
| 8 | Low | Aborted rounds count toward the 1,000 that a task retains. After enough of them, a bank that restarts cannot read the first sums of its training. Other queries can also spend the budget that a running training needs | Open |
| 9 | Low | `may_be_sealed` is outside the signed part of a frozen member's report. A hostile operator can clear it, which restores [the old bug](bugs/eviction-denies-a-seal.md) while a member is absent | Open |
| 10 | Low | The block code returns if no retained round has a checked fold, as after `retained_rounds` rounds that were aborted before their first fold | Open; `operator resume` ends it |
| 11 | Low | Two claims went beyond their arguments: that a bank cannot learn that its statistics count only in part, and that no check can find the drifted statistics of a PEFT base | See below |

## What holds

- **Trees.** A pair `(g, 3h)` has a norm of at most 1, rounding adds less than 2 units, and clamping is a contraction. The ledger is written before each answer, and only an abort that excludes a seal is free.
  A changed roster, a lower `min_participants`, another first round, another task and changed records are each refused. A bank that loses its ledger does not weaken the check of the roster, since every other bank must answer too.
- **The deadline.** The change touches no replicated state and no command, so stored logs replay as before. It only moves a deadline later. One site alone can neither hold an open round nor announce an overload.
- **The signer.** A majority's votes leave enough promises for any eviction to complete that successor, and a settlement clears the cached round, so the new check of the announcement is not skipped.
  The changed tests are as strict: the cases of one signer moved to a test that also publishes the round. The two seeds of the former known issues may now take other paths, but the fork has a test of its own.
- **Exports.** The extents of the tasks are within the signed digest, and an index without them keeps its digest.
- **Projections.** For each modulus from 16 to 31 bits, a band has `2^(52 - bits - limb bits)` rows, which is at least 16 and a multiple of a tile's 4. Every sum is thus an integer below `2^53`, with or without a fused multiply-add.
  128 products of 26 and 31 bits fit 64 bits. `sum_terms` checks each length before it reads, and each residue.
- **Statistics.** The server step of version 3 has the same floating-point operations in the same order, and those of versions 1 and 2 are untouched. The plan of a stored round in the block code is kept, since its certificate names a compact step.

## The arguments that no fix exists

Each file has the verdict.

| Argument | Verdict |
|---|---|
| [Running statistics](bugs/one-bank-poisons-running-statistics.md#no-rule-meets-both-targets-on-all-data) | Valid for one constructed data set. It does not cover the measured misses, nor a warning for the bank |
| [Idle banks](bugs/idle-banks-lower-the-bound.md#why-the-rest-cannot-be-fixed) | Valid. The part on decay covers only rules that read norms |
| [Stale arrays](bugs/stale-module-undoes-later-rounds.md#what-no-rule-can-refuse) | Valid, if the programs of release 0.4 must keep working |
| [Keras](bugs/keras-variables-are-swapped.md#what-remains) | Valid for bare lists and old files. It was incomplete, and a demand for names would cover `Lambda` |
| [PEFT](bugs/base-statistics-drift-under-an-adapter.md#what-remains) | Valid for files that record nothing of the base or the scaling. New files could |

## Not checked

- No cluster ran, so neither did the tests that audit and replay the fixtures of earlier releases.
- The command line and the Python wrappers of trees, and the quality of noisy trees.
- The eviction's steps with a leaver, the node's calls for votes, and the changed statuses of uploads were only skimmed.
- Other processors than this x86-64, and Keras 2, whose graphs the new digest reads through the same attributes.
- The figures of the statistics on the credit data, and the commits of the range on uploads, folds, claims, certificates and the CI.
