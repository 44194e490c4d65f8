# Check of the promises with changes of members, a lying site and power loss

This is a check by a model that had written none of the code. It found three bugs and one loosened test, and wrote their fixes, which nobody else has reviewed.

## Promises

They come from the README, [guarantees.md](../docs/guarantees.md), the bank guide and the threat model.

| Promise | Checked by |
|---|---|
| Only proven, committed updates reach the model | `only_proven_updates`, with up to 13 kinds of cheating or deviating banks |
| A receipt is on a majority, and survives | `receipts_survive`, `majority_required`; every outcome is asked for again at the end |
| Each receipted update counts once | `exactly_once`, `one_acceptance_per_bank`; `audit verify` of every round |
| An aborted round applies nothing, and has a listed cause | `aborts_apply_nothing`, `aborts_justified` |
| Models are in round order, with one hash | `strict_order`, `one_hash_per_round` |
| Every submission gets a receipt or its reason, and a resend the same | `every_submission_answered`, `right_refusal_reason`; a script compared the answers |
| Without a majority, rounds stall | `majority_required` |
| An honest on-time bank is included, despite an outage that ends by the deadline, one outage within the advice, or a failure of the service | `honest_banks_included` |
| A change of the committee keeps the fault tolerance, and rounds go on after an eviction | The same checks, with faults during and after the change |
| A lying site admits no update, blames no honest bank and forks no model | The same checks. It may leave banks out and abort rounds |
| No plain update is stored | `no_plain_update_stored` |
| Data of 0.1 and 0.2 opens, and old rounds pass their audits | An upgrade by hand from 0.2. The tests on the fixtures of both releases |

Not checked: the soundness of the proof, the rule that one set is unmasked per round, partitions between machines, 3,000 banks, and lies in Raft itself.

## Method

The scripts are outside the repository. The binary was a release build with failpoints, and with one more that inverts a verifier's verdicts.

- **Silence.** Generated workloads for `simulate`, with 4, 6 or 7 sites, 4,096 or 200,000 coordinates, and links of 2, 60 and 380 ms. Most have outages of banks that end in the last 0.6 s. Each of four rounds has a
  fault near the deadline: a stutter with pauses of up to 3 s, a partition of either kind, a pause, a kill, a throttle or slow syncs.
- **Members.** `load` and `run-rounds` against four sites on one machine, with 300 x 4,096, 50 x 150,000 or 22 x 2,000,000 coordinates. In half of the runs, a coordinator is replaced, one is added, one node is drained
  and one revoked. Each round also has a kill, a pause, a stutter, a wipe or a failing disk. In the other half, one site lies, often the leader's: in verdicts, projections, sums, mask sums, reports of copies, views or refusals. It is then evicted and replaced.
- **Machines.** Five service machines of 2 cores and one for the banks, with 40 x 2,000,000 coordinates and 11 rounds of 30 s. In turn: power loss of the leader's site, a paused site, a stuttering one, power loss of all four,
  a lying leader's site, its eviction, power loss of its successor, a replacement under a stuttering leader, and another power loss. Each came within a burst.

## Counts

Each seed ran once. The honest banks are all that sent in a published round, on time or not.

| Runs | Code | Count | Invalid | Faults | Published rounds | Honest banks included | Runs with a violation |
|---|---|--:|--:|--:|--:|--:|---|
| Silence | 86dc94d | 33 | 2 | 132 | 132 | 4,712 of 4,728 | 9: bug 1 |
| Silence | With fixes 1 and 2 | 31 | 5 | 124 | 124 | 4,554 of 4,560 | None |
| `--random` | 86dc94d | 14 | 0 | 25 | 32 | 919 of 920 | None |
| Members | Both of these | 25 | 13 | 107 | 143 | 15,226 of 15,591 | Only with a lying site |
| Machines | 3f648c2 and fix 3 | 1 | 0 | 8 | 10 | 270 of 270 | None |
| Silence | 0835b5f | 29 | 0 | 116 | 116 | 5,765 of 5,768 | None |
| `--random` | 0835b5f | 28 | 0 | 72 | 72 | 1,922 of 1,928 | None |
| Members | 0835b5f | 13 | 5 | 54 | 60 | 10,407 of 10,485 | 2, both with a lying site |

0835b5f has the last change of the service. No run had a cheater with a receipt, a wrong aggregate, a second model hash or a panic.

The invalid runs shared overloaded machines, with load averages of 3 to 9 per core, and their banks fell behind schedule. They account for most of the missing banks. The checker excused the other missing banks of 0835b5f.
The one seed that was examined had an outage longer than the advice covers.

A lying leader had honest banks refused as `late` or `body_missing`, and with false views it aborted whole rounds. The threat model allows both. Two further reports come from the checker not knowing of the changes, and were
filtered out: a replay of a smaller committee's proof is `malformed`, and a wrong mask is `unverifiable` while a key holder is evicted or down.

## Bugs

**1. A bank discarded its working connection just before the deadline** (0baf856). At the broadcast time it replaced every connection that had been silent for 200 ms, so its header waited for a handshake. With a round trip of 380 ms, the check of the
coordinator could also delay those handshakes. Honest banks that sent 0.5 to 1.1 s before the deadline were `late`. The first two cases both had a leader with slow syncs, which was a wrong lead: no fault is needed.

The bank now keeps the connection to its preferred coordinator. If a NAT has dropped that one, the other coordinators log the header. These are 200 headers on such a link, without faults, in one run each:

| | Longest transit | Headers over 0.3 s | Latest arrival | Receipt p99 |
|---|--:|--:|--:|--:|
| Before | 1.34 s | 59 | 0.06 s after the deadline | 2.0 s |
| After | 0.22 s | 0 | 0.41 s before it | 0.9 s |

**2. One unreadable model file stopped a coordinator's repair of all blobs** (593e764, found by reading 43b6914). It failed every garbage collection, and the copying of missing blobs came after that. A failed collection was also
repeated within seconds, although its safety needs a round between two calls. The collection now goes on and keeps all frozen files, and the repair no longer depends on it.

**3. A joining coordinator accused itself** (9fae86d). It signed the seal of a committee that it was not in, and raised `invalid_signature` with its own name, in most changes. The advice for that alarm is to evict the named coordinator. A non-member now signs neither seal nor certificate.

## Review of changes

**The three fixes above** were read at 4785eac by a model reviewer that had not written them. It found no broken promise, and two limits. A bank whose only reachable coordinator is the preferred one, and whose
connection to it dies after the last ping, gets no new one at the broadcast time. And while the current model or sum is lost everywhere, which raises an alarm, no earlier blob is repaired.

**The silence limit** (ed8256f, 028a442). The three promises to a bank held: no silence run reported an on-time bank as `body_missing`. The changed scenarios assert exact waits under the new rule. Of 10 deliberate defects in `body_wait.rs`, they
detected 8. The other two only lengthen the wait, and one of them now has a test. The relation with `SMALL_BODY_STATUS_TIMEOUT` is no longer asserted; the polls replace it, and stutters of up to 3 s found no gap.

**Vectored writes** (1875b12) and **the participants** (514595d). No defect was found. A record is confirmed only after its sync, a short write continues, and an error of the stream is repeated by the next read. The certificate is signed only
once the result and the participants are both durable. The power losses lost no receipt.

**Frozen tensors** (43b6914) had bug 2. A cluster of 0.2 with 4 MB of frozen tensors was upgraded after two rounds. Its models were unchanged and all audits passed, also after a rollback, and after the frozen file was corrupted at three of four coordinators.

**The step gain** (2aca9b3). The gain is a function of certified reports, and the learning rate is in the signed plan, so banks and auditors agree. That follows from reading: the workloads fix the bound, which turns the gain off. A round of 0.2 has no sizes, and so a gain of 1. In a run of the
rules with 100 banks of equal norms and `min_participants = 50`, the bound never more than doubled per round:

| Banks that report a huge norm | 0 | 24 | 26 | 49 |
|---|--:|--:|--:|--:|
| Bound | 1.83 | 1.93 | 4.39 | 4.68 |
| Learning rate | 1.08 | 1.11 | 2.5 | 2.5 |

That is within the threat model's factor of 2.5 on each. But **a quarter of the participants suffices, which is fewer than the two thirds of `min_participants` that a rise otherwise needs.** With log-normal norms (σ = 0.5), a fifth does.
[step-gain.md](step-gain.md) measured attackers who report zero, not these. The rule is unchanged, and [sizes.md](../docs/sizes.md#the-step-gain) now says so.

**Other changed tests**, from 37ec0d8 to 0835b5f:

| Change | Verdict |
|---|---|
| 0835b5f, the eviction of a non-member | Looser: it would pass without a takeover. e3ae321 restores both assertions, and repeats a setup that an election has spoiled |
| 9135f1d, `eviction_completes` | Looser by one case: after a lost disk and a change of the committee, it may copy files as the manual says. The threat model excludes that case |
| 5e434da, the oracle's subset keys | Looser, until 5eb0917 restored it |
| a381e2b, the refused upload | It compares with the link's measured rate instead of 20 s, which is lower if bytes were repeated. Acceptable |
| 21e0032, 6298da2, 275d2eb, 7ef66ff, a8ed6ab, 48f72da, 926b66a, 327ce9a, b02a35f | As strict: only the setup changed |
| da3016a, c366382, 6b5f8cd, af94484 | Stricter. The test of the forged restart has moved to `evicted_servers` |

## Not fixed

- **An eviction can forget the last receipts of the round that it aborts**: 9 of 135 in one run. They are void, but a resend then gets `round_aborted` instead of the receipt. [membership.md](../docs/membership.md#what-an-eviction-keeps) now says so.
- **A round that an eviction aborts just after its opening can have no announcement.** `audit fetch` then fails with a message about a submission, and `load` and `run-rounds` exit. It happened once, 50 ms after the opening.
- **`unreachable_from_banks` is also raised for an ingest node that has just been killed**, and sends the operator to its firewall.
- After one eviction, banks got the previous model up to 8 s after the service was back. The cause is not known.
