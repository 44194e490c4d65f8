# The signer

## The problem

A coordinator signed whatever its log held, and the log believed every coordinator. On a real cluster, a follower proposed all subset keys of the next
round and read every bank's plain update, with no alarm. Evidence on commands closes that, but not a leader that shows two logs: each is valid, and two
sealed sets that differ by one bank reveal that bank. Something that survives a crash and a snapshot has to remember what was signed.

## Decisions

| Question | Chosen | Rejected |
|---|---|---|
| What the signer reads | The replicated state, as a proposal. It verifies certificates, committee changes, offers, roots, verdicts and commitments again | Requests that carry all evidence: a second wire format for the same data |
| How batches are chained | The head is a running hash of the batches' digests | A `previous` field in the batch. It changes the receipt's format, and gains nothing: the majority of a receipt and that of the seal share an honest signer, whose chain holds the batch |
| The record's file | One sector, overwritten in place, then the statements that an eviction reports, authenticated by their digests | Two alternating slots: a corrupt newer slot looks like a torn write, and silently rolls the signer back. A rename: two syncs |
| Telling a new key from a lost record | The key file's prefix changes once the record exists | The write counter's presence: it is replaced when a disk is |
| Sharing the write counter's sync | No: one more `fdatasync` per group of receipts | The counter is synced for uncommitted entries. A head that a new leader truncates would block honest signers |
| Whom to ask for mask sums | Live holders in rotation, replaced by signers of the seal, since each subset meets each majority. One merged sum per holder: 2 messages in place of 3 with four coordinators, 4 in place of 15 with seven | Only the signers of the seal, who have just shown that they are fast. It was built first, and cannot start before the seal |
| Asking for receipts' signatures | All signers at once | A majority and a hedge after 3 ms: with a sync in each answer, the hedge would nearly always fire |

## Removing `Attest` deadlocks, unless aborts are voted on

The first plan was to sign the certificate right after the audit and leave aborts as they were. With four signers and no liar, two can then sign the model
while two apply the operator's abort and sign that. `Attest` had been ordering the two.

| Option | Why not |
|---|---|
| Commit "publishing" between audit and signature | It keeps the commit that was to be removed |
| Close the door to aborts at the seal | A round whose audit never passes could not be ended |
| A signer that signed the model may sign the abort once a majority has consented | Consents are released by the log, so a lying leader uses one set of them twice and gets both certificates |
| **A vote: consent or object; one objection dismisses** | Chosen. It costs an abort one more commit, and a normal round nothing |

One case remains: a signer that has signed the model is unreachable during the vote, and a consenting one then fails before it signs the abort. The round waits for that one, or
for its eviction. That is two failures among four, and no seed reached it.

The vote also covers aborts for lost data, which allows signing the seal as soon as the sum is on the signer's own disk. That opened a gap: one coordinator has the sum and objects for ever,
while the others cannot get it because the bodies are gone. The objector now copies the sum to a majority.

## What it gained

Three coordinators 200 ms apart, 20 banks, dimension 4,096, three rounds per run, on a machine with a load of 60 to 190. The figure is the time from the deadline until
the operator sees the certificate.

| Version | Banks send 6 s early | Banks send until 0.5 s before the deadline |
|---|---|---|
| `Attest`, and `Endorse` for the certificate | 2.47-3.06 s | 3.62-4.79 s |
| Seal and certificate by direct calls | 2.23-2.38 s | not run |
| The same, with folds and the seal signed before its commit | 1.41-1.63 s (four coordinators: 1.55-1.84 s) | 2.61-3.06 s |

The last row has two changes, which were not measured apart, and each row includes the other work of its time. What is left in the first column is one round trip for the header flush,
1.5 for the deadline's commit, 0.5 for the seal, 1 for the releases, 0.5 for the certificate and 1.5 to 2 for its commit.

At 2,000,000 coordinates on one machine (load 200, second row), the seal took 10 ms, the releases 50 ms, unmasking and the audit with the step beside it 70 ms, and storing and signing 85 ms.

### Mask sums before the seal

From that figure, sending the mask sums early seemed not worth its code. That was wrong: on separate machines 20 ms apart, with 3,000 banks, the step from the seal to unmasking took
0.18 to 0.96 s, the longest after the last receipt. The connections between coordinators carry no bulk data until then, which is the likely cause. The sums now travel encrypted as soon as the set stops
growing, and 32-byte keys follow the seal. With four coordinators 80 ms apart, 2,000,000 coordinates and 10 banks, both versions at once on one machine (load 170, three rounds):

| From a majority on the seal to unmasking | Round 1 | Rounds 2 and 3 |
|---|---|---|
| Sums after the seal | 0.33-0.40 s | 0.19-0.25 s |
| Keys after the seal | 0.10-0.12 s | 0.11-0.15 s |

The turnaround (1.68-2.21 s against 1.78-2.05 s) did not resolve the difference. Ranges over several connections were the alternative; new connections start just as cold.

Adding a few small commitments on the thread pool cost 16% of a coordinator's CPU at dimension 4,096, much of it spinning. Small additions now run on one thread; the gain was not measured.

Not built then; [finalization.md](finalization.md) adds the first two:

- Requests for the keys that wait at the holder before the seal exists would save half a round trip.
- Banks could get the certificate before its commit, 1.5 round trips earlier. Another bank's `GetRound` would then not be linearizable.
- The next announcement could be signed with the certificate. It depends on operations that may be committed in between, so two honest signers could sign different ones.

## The simulation

Random commands almost never carry two forks as far as two certificates. The lying leader therefore works in episodes: it picks an audience and a saved state, may forge a part of it, and
drives that fork as far as the audience lets it. The first run found one fault in the product: an honest signer that had signed the model raised the alarm for a liar when the others aborted.

A test makes the signers ignore one rule at a time. Each of the 28 rules, and the sync of the record, is detected by one of the first 220 seeds; the rarest are `ConclusiveReports` (seed 219) and
`OperatorAbortsAfterSeal` (165). Searching from seed 0 for each took 155 s of CPU. The test now tries the seed that it knows first, and searches only if that passes: 3 s.
The 2,000 seeds themselves take 158 s, mostly in the real signers' curve arithmetic. The keys and signatures of the simulated nodes are memoized.

A rule that is checked in several functions is ignored in all of them at once. The simulated liar does not forge the operator's orders; the check of snapshots has its own tests.
