# Review: one hacked site

A model that wrote none of the code reviewed it against the [threat model](../docs/threat-model.md). It looked for a way for one site, with all of its keys and colluding banks, to learn an update, get an
unproven update into a model, change settings or members, show two banks different models, have certified data discarded, or have an honest bank blamed. It also looked for a way for the operator alone to read an update.
This is a review by reading, with a test for each finding. It is no proof and no outside audit.

## What was found

No finding broke the proofs, the masks or the signer's rules against a lying leader. Nearly all are of two kinds: an unsigned answer that the operator then signs, and a state that the leader
assembles from genuine signatures. The simulation of the signers sees neither, since it has no operator's client, no Raft storage and no sequence of snapshots.

Each test fails without its fix. Those in `forks`, `signer` and `snapshots` drive the state machine, and the others real processes.

| The site could | How | Fix | Test |
|---|---|---|---|
| Choose any setting | `operator configure` merged its file into the settings that one coordinator reported, and signed the result | A majority must give the same answer | `byzantine_evidence::operator_reads_no_*` |
| Open a round with any earlier settings and revoked banks | One snapshot opened the round without a signature, and a second replaced its announcement | Only the receiver's own round may name a superseded order | `forks::unsigned_round_*` |
| Undo a confirmed order or a certificate | A leader went on committing while it checked a snapshot, which it then installed | It steps down first | `byzantine_raft::snapshot_undoes_*` |
| The same, after a crash | The commit index was stored only with the next write, so a restart forgot it | It is synced before an order is confirmed, and before the signer moves past a certificate | `byzantine_raft::confirmed_order_*`, for orders only |
| Control a newcomer of an upgraded cluster | An empty disk took entries and snapshots of version 1, which carry no evidence | They are refused once the charter is known | `snapshots::newcomer_*` |
| Have retained proofs deleted | A replica that lagged took a snapshot with only as many rounds as the lowest setting ever, or with one fewer per past eviction | The retained rounds are derived from the orders | `forks::replica_that_lags_*`, `forks::earlier_eviction_*` |
| Have an honest bank refused as `malformed` | One replica judged its header by an announcement that no majority had signed | Such a round admits no header | `forks::announcement_that_*` |
| Run more rounds than `resume --rounds` | A snapshot restored the limit | It cannot grow without an order | `forks::snapshot_restores_*` |
| Have a certified round fail its audit | A snapshot admitted a bank that was enrolled during the round, or a header that names another model | Both are checked | `forks::bank_that_is_enrolled_*`, `forks::header_that_*` |

**The operator alone** could get a round sealed twice, which reveals an update if it can read both sums. It froze the signers before the round, let them resume without a resolution, and resolved that eviction after the
seal, which reset their records. The test `signer::reports_from_before_*` got the second seal; reading both sums was not tried. A signer now settles only on its own report, and not after it has resumed.

These were found by reading, and fixed without reproducing the attack first:

- `operator upgrade` took the charter's first round from one coordinator, which could so switch off the evidence and the floor for good. `consortium update` believed one coordinator's denial of the upgrade.
- A coordinator and its replacement, whose keys one site holds, counted as two signers of a refusal.
- A bank that had missed the growth of the committee from 3 to 4 accepted an announcement with two signatures.
- A key holder read its keys and the announcement in two steps, so a snapshot in between could make it sign a false mismatch. No test covers this.
- A fold with the bytes of a participant list or an aggregate of the same length had that blob deleted. No test covers this.

## What remains

With 4 or 6 coordinators, the review knows no further way, under the threat model's conditions. It added these to that page:

- With 3, 5 or 7 coordinators, the page claimed that no honest bank can be blamed. Two announcements with different subset keys got an honest proof refused as `invalid_proof` by two honest verifiers. Preventing it needs
  a header that names its announcement, which is a new signed format.
- An upgrade keeps whatever a leader put in the state before it.
- A coordinator that joins does not know the latest order, and a bank that knows only an earlier, smaller committee accepts that majority on an abort or a receipt.
- The site can see the sum of a round and then force its abort. Banks that repeat their updates in the next round give it two sums to subtract.

## What held

- **Mask sums in shards.** The key covers the seal, the subsets and their secret keys, and the nonce is the shard. One seal determines one set of commitments, so no keystream encrypts two plaintexts.
- **Protobuf.** No signature covers a protobuf encoding, except the restart, which names a hash of the very bytes. Statements are hashed after decoding, so a second encoding changes nothing. A snapshot is checked as decoded,
  defaults included, and installed from the same bytes. An unknown field in it is an error.
- **The compact step.** Each coordinator derives it from its own audited aggregate, and a bank compares the result with the certified hash.
- **2^26 parameters and the narrower rows.** Every line of the table of ranges in [protocol.md](../docs/protocol.md#ranges-at-the-limits) was recomputed, for both layouts. The layout follows from the signed announcement, and the transcript has the width.
- **Uploads.** A holder blames a bank only for bytes that the bank itself sent from the first on.

A first suspicion was wrong. A snapshot with an old index skips the check, and a race seemed to let openraft install it. openraft panics instead, and a leader that has stepped down no longer gets there.

## What was read

Read: the signer, the state machine and its checks, and the evidence of decisions; Raft's routes, log, snapshots, write claims and restarts; a coordinator's signing, mask sums, finalizer, blobs, folds, intake and eviction;
ingest, the body store and verifiers; the role list of every RPC; the bank's, the operator's and the audit's checks; the conversion of a version-1 state; and the sums, claims, link and parameters of the proof crate.

Not read: the prover, the lookup argument and the batch verifier, which [earlier reviews](lookup-review.md) cover; TLS and certificate parsing; openraft, apart from its installation of snapshots; the rules of version 1; the
leader's scheduling, which only proposes commands; the live page; and the Python package. The reviewer wrote most of the fixes. The model that wrote the code then read them, except for part of
`state_check.rs`, and found nothing wrong.
