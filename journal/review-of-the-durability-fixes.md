# Review of the signer, the salvage, the prover and the data path

A model that wrote none of these changes reviewed `fe113f88..5b71324c` for lost data, wrong answers, forks and leaks. It compiled nothing. It ran a binary of `4065d5c7` and one of release 0.4 on
loopback clusters of four coordinators. Line numbers are those of `5b71324c`, and paths are relative to `crates/`.

It found no fork and no leak. The salvage can lose data and report success, and the argument about running statistics is not a proof.

## What was done

| Finding | Change | Test |
|---|---|---|
| 1 | A damaged log or snapshot is an omission, unless an intact log reaches the same epoch and index. Damage in the middle counts too, since it can hide the last order. A log that was set aside covers no other. A file in `bodies/` or `history/` beyond the export's next round is an omission | `lost_log_records_are_reported_and_stop_a_restore` |
| 2 | A salvage, and an export without a majority, refuse an output directory whose index or orders do not verify, or whose orders, roster or operations differ from its manifest. Merging what still verifies was rejected: one bad certificate would drop all later ones | `a_damaged_export_is_not_overwritten`, `an_export_from_survivors_has_an_order_that_no_log_has_kept` |
| 3 | The [bug's file](bugs/one-bank-poisons-running-statistics.md) withdraws the argument, and lists the target as missed | |
| 4 | A restore prints the omissions, and needs `--accept-gaps` for missing rounds or orders. `--round` does not accept them, since it says nothing about the roster | `lost_log_records_are_reported_and_stop_a_restore` |
| 5 | `verify_abort_step` checks a signature as the log does | `dismissal_with_a_bound_signature_frees_a_consenter` |
| 6 | `docs/salvage.md` states the limit | |

**Open.**

- A log that ends exactly after a record looks intact, and an intact but old log can cover a damaged one that has lost even more. File names then reveal lost rounds, and [a copy of the order record](bugs/salvage-hides-lost-orders.md) has the orders.
- A later salvage into the same directory lists only what its own inputs show.
- A damaged export is preserved, but neither it nor its bundles serve as a source. Conflicting certificates in the inputs still shorten an intact earlier export, with exit status 1.
- The target for running statistics, and the merge of logs for finding 6.

## Findings

The salvage findings use one cluster with `retain_proofs`: four published rounds, then a revocation and a pause.

### 1. A damaged end of the log gives an old model and an old roster, with exit status 0

- **Severity:** medium; a wrong answer. **Reproduced.**
- **Where:** `proofgate-node/src/raft/salvage.rs:50`. `damaged_count` causes only a log warning, and never becomes a gap.
- **Scenario:** salvage one data directory without its identity directory, as for an old volume.

| Damage to `raft/log` | Export | `salvage` | `verify-export` |
|---|---|---|---|
| Its last used 4 KiB block is zeros | The revocation is missing | 0 | 0 |
| Its last used 32 KiB are zeros | Rounds 3 and 4 and the revocation are missing | 0 | 0 |
| Truncated to 30,000 bytes | Round 0: all training is missing | 0 | 0 |

The signed manifest has only the sentence that every salvage has. `docs/salvage.md:49` excuses what happened "after the last write to these directories", but these rounds and orders preceded it:
`history/5`, `bodies/4-*.proofs` and the model of round 4 lay beside the log. With the identity directory, the truncated case is reported correctly.

- **Smallest fix:** return whether a log or a snapshot is damaged. Report that as an omission, with exit status 1, unless an undamaged log reaches at least the same index.
  Also report a file name in `history/` or `bodies/` that implies a certified round beyond the export.

### 2. A damaged export is overwritten with less than it held

- **Severity:** medium; loses data unless the operator works on a copy, as the guide advises. **Reproduced.**
- **Where:** `proofgate/src/export/writer.rs:42` (`unwrap_or_default`), `:43` (`.ok()`) and `:67` (`filter(is_intact)`).
- **Scenario:** `--output` holds the latest export, and the input is the truncated log above.
  - `orders.bin` lacks its last 57 bytes. All six orders are dropped silently, and four come from the log. `roster.json` loses the revocation, although `operations.json` still lists it. The result is
    signed, and both commands exit with 0. Damage that verification would have refused has become a valid export.
  - One hexadecimal digit of `certificates.json` is wrong. The file with four certificates is replaced by one with none, with exit status 0. `verify-export` then refuses the directory.
    The intact bundle `audits/4.audit` holds all four certificates, but is not read.
- **Smallest fix:** in a salvage, fail if either file exists and does not decode. Pass an index that decodes to `merge_transcripts` even if it does not verify, since the merge checks each certificate.
  Better, also merge the certificates and orders of the bundles. `operator export` shares this writer, so it needs the same check when no majority answers; that was not run.

### 3. The argument that no rule meets both targets for running statistics is invalid

- **Severity:** medium; an open bug is presented as a limit. Checked by calculation.
- **Where:** `journal/bugs/one-bank-poisons-running-statistics.md:45`, and the steps after it.
  - Step 3 needs the smallest *ratio* `s / v`, not the smallest `s`. With `r = 0.9`, channels `(v, s) = (1, 0.5)` and `(100, 1)` give the retention 0.95 in world B. The second channel sends 90.1,
    below `0.95 * 100`, which needs a negative variance. The step holds as written if all `v` are equal, as in round 1.
  - "All tensors of that round are equal" is not shown for the weights. A constant input normalizes to 0, so that channel's scale has no gradient at the 19 banks in B. In A it has one.
  - The worlds agree for one round only, and the tables leave out the attack's first round. The coordinators can remember rounds even if the banks keep no state.
  - It does not show that the channel is worth more than 0.02. By its own last sentence it does not cover the loss that grows with the hostile share, which is most of the 0.39.
- **Smallest fix:** use the ratio, and claim only that the statistics of one round cannot separate the worlds in one channel. List the target as missed, not as unreachable. The unbuilt bound that reaches 0.08 remains the next step.

### 4. `operator restore` ignores an export's known omissions

- **Severity:** low to medium. **Reproduced.**
- **Where:** `proofgate/src/export/read.rs:53`; the manifest's `omissions` are never read.
- **Scenario:** without `raft/`, the salvage exits with 1 and writes `unlinked/models/4.safetensors`. `verify-export` prints the gap and exits with 0, which is the restore's stated precondition.
  The restore loads the *initial* model, exits with 0, and says only "restore round 0". By reading, a known gap in the orders likewise restores a stale roster.
- **Smallest fix:** print the omissions. For a gap in the certificates or the orders, fail unless `--round` or an explicit option accepts it.

### 5. One lying follower can keep a dismissal from freeing the signers

- **Severity:** low; a stall, no fork. From reading; **not reproduced**.
- **Where:** `proofgate-core/src/state/endorsement.rs:132` accepts the plain or the bound digest for every subject. `state/certification.rs:110` accepts only the plain one for an abort step.
- **Scenario:** three honest signers consent to an abort, and the liar's objection dismisses it; that needs one of the consents to miss the vote. The liar then signs the *bound* digest of the dismissal. The log counts it as one of
  three signatures, so the leader stops collecting. `verify_abort_step` counts two, and the signers that consented never seal or publish. No `invalid_signature` alarm names the liar. The same works on an upheld abort.
- **Smallest fix:** use `committee.verify_signature` in `verify_abort_step`.

### 6. One flipped bit in a log often costs all later audit bundles

- **Severity:** low; it is reported, and the models survive. **Reproduced.**
- **Where:** `proofgate-node/src/raft/salvage.rs:80`. Announcements come only from each log's own replay.
- **Scenario:** of 158 single flipped bits in one log, 45 lost the bundles of all later rounds, 2 a certificate and 6 an order, each with exit status 1. With five flipped bits in each of four logs, the bundle of round 4 was lost.
  `docs/salvage.md` says that each item comes "from any copy that verifies".
- **Smallest fix:** state the limit. To remove it, merge the intact entries of all logs by log id before the replay.

## What was checked

| Change | Checked | Verdict |
|---|---|---|
| Ending a round after a missed vote (`7395f52a`) | Read the signer's steps, with rolled-back request counts, a committee change, and evictions with absent members | No second certificate with 4 or 6 coordinators and one liar. The majorities that uphold request `k` and dismiss it share an honest signer, who signs only one. An upheld consent therefore binds an honest member of every majority. The model signature that a signer drops from its record cannot complete a settlement: at most `n - majority` honest signers have given one, and a settlement needs that many reports. Finding 5 |
| The signer's record | Added up the largest encodings. Ran a round under 0.4, and the next under the new binary on the same directories | About 370 of 472 bytes. Old records open |
| Binding to the majority (`43cd446d`) | Read every place that signs a batch or a certificate. Verified a receipt and a bundle of 0.4 with the new binary. No committee was changed in a run | Stored signatures verify. No path makes an honest member of a changed committee sign the plain digest, and the founding committee's bound digest differs if the majority has grown. Signatures of 0.4 stay unbound, as documented |
| Restart, folds and misread proofs (`6278af0d`) | Reading only | No finding. The read barrier begins after the candidates are listed, and waits until its index is applied. `matches_proof` fits the commitment's layout |
| Salvage (`6deb3d2b`) | Followed `docs/salvage.md`; damaged logs, blobs, proofs and earlier exports; restored into a new cluster | The guide works as typed, and the restored model equals that of round 4 byte for byte. Damaged blobs and proofs are taken from other sites. No run exported a wrong model for a round. Findings 1, 2, 4 and 6 |
| Unsigned exports | Ran `--unsigned`, and `verify-export` with and without `--allow-unsigned` | Refused without the option |
| The prover's outliers (`6549960a`) | Reading only; no proof bytes were compared | The parts add up to the digit, the buckets cover both signs, and padding is no outlier. No randomness is drawn, so a valid update has the same proof. The additions are padded to a public count. The new branch and bucket index depend on the update, and `docs/protocol.md` states both, and that the service sees the total time |
| `RoundId` (`3ebcec65`) | Read the core, the body stores, the ingest role and the leader connection; not the verifier's pool. Five rounds ran on it | No safety change for one task. An upload with another cluster's id now finds no round in progress, which is a retry at that call. `ReadProof` has a new field number, so `audit fetch` of 0.4 cannot read proofs from new nodes |
| The limit on running statistics | Recalculated each step | Finding 3 |
