# The default step withheld the coefficient of a raw feature

- **Found by** a model tester.
- **Symptom.** Four honest banks fitted a logistic regression with a raw amount and 17,000 merchants. Each submitted about 0.0003 for the amount, and the published coefficient stayed 0 for 18 rounds: a ROC-AUC of 0.67 instead of 0.87.
- **Cause.** A model of over 64 KiB took the 4-bit step, in which 64 coordinates share one unit. The whole coefficient was far below it.
- **Fix.** Version 4 of the rules replaces the block code with [the coded sum](../step-code.md), in which a value's bin does not depend on its neighbors. `operator resume` selects version 4 if the settings would
  use the block code. Version 3 had only made the exact step the default, at three times the download, and left the bug to everybody who set `step_bits`.
- **Rejected,** on paper. The service cannot know how much a weight matters. Exact values for each weight whose remainder is large against it would cover most of a zero-initialized tensor, and one such value per block can go to the wrong weight. A higher size threshold leaves wider models wrong.
- **Test.** `step_publishes_a_coefficient_far_below_its_neighbors`, which was a `known_issue` test that had to fail. `the_model_is_the_exact_sum_once_the_block_code_is_off` covers the switch on a cluster.
- **Cost.** Banks hold the optimizer state.
- **No way back.** `operator configure` could still select the block code until the next `resume`. It now refuses (`the_block_code_cannot_be_selected`). A cluster that skips the documented pause and `resume` [leaves it too](#switching-without-an-order).

## Attempts within the block code

A NumPy transcription of each rule ran on that task with 2,036 merchants, the default momentum and no clipping. Cells are the lowest ROC-AUC of rounds 6 to 18 over three seeds.

| Rule | Needs a new encoding | Amounts in dollars | In cents |
|---|---|--:|--:|
| Exact step | | 0.870 | 0.870 |
| 4 bits | | 0.665 | 0.665 |
| 8 bits | | 0.208 | 0.666 |
| 4 bits, with a unit 14 times finer in every second round | No | 0.182 | 0.640 |
| 4 bits, with units of 1, 1/14 and 1/196 in turn | No | 0.174 | 0.472 |
| 4 bits, with an exact step in every fourth round | No | 0.174 | 0.173 |
| 4-bit codes for powers of 4 | Yes | 0.863 | 0.179 |
| 4 bits, and an exact value wherever the error exceeds a quarter of the weight | Yes | 0.867 | 0.867 |

- Every rule that fits the encoding only delays the weight. Banks send the same correction in each round, so the remainder overshoots, and momentum then reverses the coefficient's sign.
- A logarithmic code only moves the limit.
- The last rule works, but sends 17% to 65% of the coordinates whole. With a bitmap, that is 11 to 26 bits per coordinate, where the exact step has 20.

None was built.

## Switching without an order

A plan is a function of the ordered settings, which the replay, each signer and each audit recompute, so it cannot change without an order. The step can: the certificate says whether there is a compact one.

**Fix:** signers take the exact step for a plan with the block code, and an audit follows the certificate. Banks download the model after such a round anyway, so the code saved them nothing.

A signer signs one result per round, so a round that release 0.4 may have signed must keep the code. That release logs no checked fold. So the exact step applies once a retained earlier round has one, which every replica reads from its state.
The first round that this release publishes is thus the last in the block code, and the next applies its remainder in full.

**Rejected,** on paper:

- The round's own checked fold as the sign. A round that 0.4 has sealed gets one later, so its signers could disagree.
- Banks that refuse such a round. That stops all training until an operator acts.

**Test:** `the_block_code_ends_after_one_round_without_an_order`. `a_cluster_of_version_4_completes_its_interrupted_round` still publishes the hash of release 0.4.
