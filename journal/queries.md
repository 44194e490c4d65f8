# Queries

A query is the exact sum of a bounded integer vector, computed by a round that changes no model. [docs/queries.md](../docs/queries.md) is the guide.

## The problem

Counts that were sent as weights came back as 0, or were clamped at 32,767. A certified mean of the banks' PR-AUCs was 0.177 where the pooled value was 0.080. And a sum of data, unlike a sum of
updates from fresh randomness, is the same each time: two sums from sets that differ in one bank reveal that bank's answer.

## The round

| Option | Against |
|---|---|
| A new kind of round, with a plan that has no step | Changes the announcement, the signer, the audit and the stored formats |
| A task per query | A cluster has 256 tasks, and deletes none |
| **One task whose weights are all 1e9, with a learning rate of 1e-30** | The model costs 4 bytes per coordinate in each bundle, and every query pays for the task's whole dimension |

A step of at most 1e-30 leaves such a binary32 weight unchanged. Nothing in the replicated state, the nodes or the audit changed. A query was two orders, an attachment with its JSON and the number of its round, and `resume --rounds 1`. It is now [one](query-orders.md).

## The privacy argument

### The claim

Let `m` be the round's `min_participants`, and `h = ceil(m / 2)`. The adversary has the operators' and the admins' keys, one site including the leader, and any banks, as long as **`h` of the accepted banks of each round are honest**.
That holds whichever set the leader accepts if at most `floor(m / 2)` banks of the roster are dishonest. An honest bank answers through `Bank::answer_query`, keeps its ledger, and has `allow_exact = false`.

Two inputs are neighbors if one record is added to or removed from one honest bank. Then all that the adversary sees of all queries is `(epsilon, 1e-6)`-differentially private, for that bank's `queries.epsilon`. The exceptions are under [what is not covered](#what-is-not-covered).

### The steps

1. **A round reveals one sum of at least `m` banks, and nothing else of an answer.** That is the promise of every round: masks, hiding commitments, zero-knowledge proofs, and one seal per round. It has the conditions of the [threat model](../docs/threat-model.md): one hacked site
   needs 4 or 6 coordinators, and admins can put their own in the committee. Then one bank's answer is seen with its own share alone, at the cost `h * rho`. An aborted round counts as revealed.
2. **All honest banks of a round use the same query and the same `m`.** A majority signs the announcement, which has `m` and the head of the operators' chain. A bank follows the hash links to that head (`attachments.rs`), and answers only if the attached
   round number is the announced one. It refuses a round with sizes, since a weight would multiply its records and not the others' noise. It refuses a plan with a report or with an L2 bound that an answer could exceed, since both reveal the norm of its own digits.
3. **Each group of values has a known sensitivity.** The bank's code derives it from the query, and clamps each record to match. It trusts no bound in the query, except that it refuses a vector whose caller states a higher one.

   | Group | One record changes | L2 sensitivity |
   |---|---|---|
   | Counts of categories, or of missing, low, high and other numbers | One count, by 1 | 1 |
   | The histogram for quantiles; the histograms of scores for both labels | At most one count, by 1 | 1 |
   | The sum of a column | By its distance from the middle of the range, after clamping and truncation to the grid | The radius `R` |
   | The sum of squares | By the square of that | `R^2` |
   | A vector | What the bank's own code says | The query's, which must be at least that |

   A total beyond the query's bound is clamped, which is a projection and raises no sensitivity. No bound of the query and no output of its model causes a refusal.
4. **The honest banks' noise adds up to that of the Gaussian mechanism.** With `G` groups and the cost `rho`, a group needs the deviation `sigma = sensitivity * sqrt(G / (2 * rho))`. Each bank adds a discrete Gaussian of deviation
   `max(sigma / sqrt(h), 4)` to each value. A sum of `h` of them is not exactly a discrete Gaussian. Proposition 14 of Kairouz, Liu and Steinke (2021), as [checked](#the-cited-theorems), adds at most `tau * d` to `rho` for `d` values, with
   `tau = 10 * sum(exp(-2 * pi^2 * s^2 * k / (k + 1)))` over `0 < k < h`. At `s = 4` that is below 1e-60, and `sigma` has a margin of 1e-9. Values are first multiplied by an integer that makes `sigma` at least 512, so the floor of 4 adds no noise.
   More honest banks only add independent noise.
5. **The sums of the digits depend only on the noisy total.** See [digits](#digits).
6. **Costs compose.** They are in zero-concentrated differential privacy, where they add, also if the adversary chooses each cost from earlier results and the bank stops at a fixed total. OpenDP adds them with upward rounding, and converts the total to `(epsilon, delta)`.
7. **Every answer is paid for before it exists on the disk or the network.** Under a file lock, the bank reads its ledger, checks the policy, and replaces and syncs the file and its directory. Only then does it prove, save and send. Nothing is refunded. A ledger that
   cannot be read or parsed stops every answer. The file is per bank and state directory, so it spans tasks, and clusters after a restore.
8. **A query is answered once.** The ledger has the digest of the query's canonical JSON, without the round. The same query under another announcement is refused: after an abort, an eviction or a restore, or in another task. A second attempt under the
   same announcement is free. It resends the saved submission, or if the process died before saving one, nothing had been sent. Even with a lost submission file, the round accepts one submission per bank.

Step 8 is not needed for the claim, since a repeated answer would be paid for. It is what protects exact answers: a leader cannot attach a query, and cannot get a second sum for an attached one.

### Digits

A coordinate has 16 bits, so a wide value is split into digits. The first plan was ordinary digits. **That breaks step 4**: the sums of the digits reveal the total number of carries, which depends on each bank's own noisy value, and a bank's own noise
is only `1 / sqrt(h)` of what is needed. Without noise, the high digit would tell whether one bank has over 32,767 records in a bucket.

| Option | Against |
|---|---|
| Noise on each digit of the exact value | One record can cause a carry, so the sensitivity is the base |
| Spread a count evenly over several coordinates | A million records need 31 coordinates per count |
| Residues modulo several primes | Their integer sums reveal the number of wraps |
| **Digits that are Gaussian over their residue class** | 10 bits per coordinate instead of 16 |

With the base `b = 1024`, each digit but the last is drawn from the integers that are congruent to the remaining value modulo `b`, with weights `exp(-d^2 / (2 * (3b)^2))`. The last digit takes the rest. The total weight of a residue class is the same for all classes, to within
`2 * exp(-2 * pi^2 * 9)`. So the lower `k - 1` digits of a value `v` are a spherical discrete Gaussian, centered at 0, on the coset `{d: sum(b^j * d[j]) = v mod b^(k-1)}` of a lattice whose Gram-Schmidt vectors have the length `b`. This is the sampler for gadget lattices of Micciancio and Peikert (2012).

The sum of two such Gaussians is one on the sum of their cosets, to within about `2k * exp(-pi^2 * 9) = k * 5e-39`, and by induction so is the sum of all honest banks'. That coset depends only on the total of their noisy values, and the last digit follows from the
total and the others. So the honest banks' digit sums can be simulated from their noisy total.

The errors that `epsilon` and `delta` do not include, per digit: the cut at 10.7 deviations is below 1e-24. The acceptance probabilities are binary64 with 64 random bits, which is a relative 2e-14 and an absolute 5e-19. With 3,000 banks, 65,536 digits and 100 queries, that is at worst
1e-8 in `delta` and 4e-4 in `epsilon`.

### The cited theorems

Only the abstract of the first paper could be opened, and nothing of the second.

| Claim | Check | Result |
|---|---|---|
| The sum of discrete Gaussians | Google's accountant for that paper (`ddgauss_epsilon` and `compute_rdp_dgaussian`), which cites Proposition 14 of arXiv:2102.06387 | `tau` has the same formula. The Rényi divergence of order `a` is at most `a * rho + tau * d`. This argument had recalled `tau * d / 4`, and is corrected. With 16,384 shares, `tau` is below 1e-63, so the margin holds |
| The sums of the digits depend only on the total | Their exact distribution for two banks and three digits, with the base 8 and the same deviation of three bases, in 70-digit arithmetic. Four ways to split one total were compared at six points | The probabilities differ by a relative 9.1e-39 at most, within the stated bound. That tests the claim, and is no reading of its source |

### What is not covered

- **A bank as a whole.** The noise hides one record. A bank with 100,000 records is far above it. Two sums over similar data, from sets that differ in one bank, give that bank's statistics up to the noise. Admins can ask twice under two names, a leader can then leave one bank out, and a dropout does
  the same by accident. Who took part is public. One sum reveals a category that only one bank is known to have.
- **A customer with `n` records** is protected at the cost `n^2 * rho`. A score or a column that depends on other records, such as a batch statistic or a rank, has a higher sensitivity than 1.
- **Exact answers** have no such bound, and void it for their data.
- **Refusals and timing.** A bank that refuses data of the wrong type, a label other than 0 or 1, or a finite score that is no probability, is seen to be absent. The time to answer grows with the number of records, and the samplers do not run in constant time.
- **Fewer than `h` honest banks.** Admins who enroll their own banks can do that. With `g` honest ones, the cost is `rho * h / g`.
- **A lost or rolled-back ledger**, or two state directories for one bank, start a new budget.
- **Correctness.** The proof bounds each digit, so a lying bank can move a total by what the query allows one bank.

### The review

A model that had not written the code read this argument and the code. It found the sensitivities, the noise, the digits and the ledger right, and these holes:

| Severity | Finding | Fix |
|---|---|---|
| High | A bank refused if it exceeded `max_value` or `max_records`. The admins choose those, a refusal is public and free, so 64 queries bisect a bank's exact value | With noise, clamp and warn |
| Medium | The same through a model that gives one record a NaN score | With noise, it counts as 0 |
| Medium | The bank checked only the coordinate bound. `report = true` or a small `l2_bound` reveals the norm of its digits | Both are refused |
| Low | An exact vector whose values have one digit each has no randomness, so the guard against resent updates can refuse it after an abort or in a second task, with a message about training | Answers skip that guard, since the ledger replaces it |

## The library

Measured per sample on one core, 20,000 samples each:

| Library | Deviation 3 | 5,000 | 2^60 | Accountant | Dependencies |
|---|--:|--:|--:|---|---|
| **OpenDP 0.16** | 7.8 µs | 7.0 µs | 4.5 µs | Composition, and conversion to `(epsilon, delta)` in 0.2 ms | 42 further crates, among them old releases of `rand` and `nalgebra` |
| prio 0.18 | 17 µs | 24 µs | 52 µs | None | Few; MPL-2.0 |

Both have the exact sampler of Canonne, Kamath and Steinke. Without the feature `use-openssl`, OpenDP reads the ChaCha20 generator of `rand` 0.7, and calls that "non-secure". Release 0.5 did so, since `deny.toml` banned OpenSSL. It now uses OpenSSL's, and nothing else of that library.
A sample then takes 11 to 12 µs instead of 5 to 7, and a clean build needs Perl, make and about 2 more minutes on three cores. The library is linked statically, so the wheel needs none on the system. prio takes its caller's generator, but is slower still.

## Bins of the scores

Each bin has its own noise, and an empty one adds only that. The first version had 200 bins over log-odds of ±30, and took every bin as a tie. Without noise, that missed the PR-AUC of scores with a very small spread by 0.0056. Now the labels count as evenly mixed within a bin,
unless it has over twice the records of its two neighbors. The range now grows with the number of bins.

The table has the root mean square error over 60 queries with `epsilon = 1`, for four banks with `min_participants = 2` and 2% positives. Both pooled areas were inside their intervals in 55 to 60 of them. The intervals are three to ten times the error at 48 bins, since they cover every order within a bin.

| Bins | ROC-AUC, 60,000 records | PR-AUC | ROC-AUC, 600,000 | PR-AUC |
|--:|--:|--:|--:|--:|
| 24 | 0.011 | 0.039 | 0.0063 | 0.017 |
| **48** | 0.019 | 0.052 | 0.0033 | 0.011 |
| 96 | 0.026 | 0.069 | 0.0031 | 0.012 |
| 200 | 0.042 | 0.079 | 0.0044 | 0.016 |

## Speed

A development build, with the cluster and all banks on four cores of a loaded machine. The query has noise, two numeric columns, one with quantiles from 0.01 to 1e10, and one of texts. Three of four banks have 1,000 rows and answer first. Ranges are of three runs.

| The fourth bank's data | Its answer, to the receipt, s | The whole command, s |
|---|--:|--:|
| pandas, 1,000 rows | 0.12–0.13 | 0.8–0.9 |
| pandas, 1,000,000 rows | 0.41–0.54 | 1.1–1.3 |
| Polars, 1,000,000 rows | 0.42–0.58 | 1.2–1.3 |
| pandas, 10,000,000 rows | 3.2–3.6 | 3.9–4.3 |
| `proofgate answer`, 1,000 rows | 0.24–0.27 | 1.0 |
| `proofgate answer`, 1,000,000 rows | 0.65–0.97 | 1.4–1.7 |

The first query took 2.6 s, since it creates the task. An exact evaluation of 1,000,000 scores took 0.9 s, and gave a PR-AUC of 0.1810 where scikit-learn has 0.1810.

Median seconds per `sum_vectors` in sequence, with three digits per value:

| Dimension | Values | Noise | 4 banks | 30 banks |
|--:|--:|---|--:|--:|
| 8,192 | 2,000 | No | 0.47 | 0.65 |
| 65,536 | 20,000 | No | 0.66 | 1.38 |
| 65,536 | 20,000 | Yes | 0.73 | 2.01 |

With four banks and 1 kB of parameters, the median of the first 50 of 300 queries was 0.45 s, and that of the last 50 was 0.47 s.
