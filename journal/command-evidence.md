# Evidence on commands

## Problem

Tests that played one lying follower against real clusters showed that any coordinator could log any command. It logged a decision that named two verifiers which did not
exist, and got an update of four times the L2 bound receipted and published. It forged operator actions, took over the committee and certified two models. No alarm was raised.
A command said who had decided something, and nothing showed that they had.

## Decisions

| Question | Chosen | Rejected, and why |
|---|---|---|
| How does a batch signature support one decision? | The entry holds the whole statements, and each replica derives the outcome | A Merkle path per verdict: for a lease of 64, six digests per verdict against about 70 bytes, and more code. One entry per statement, tallied in the state: two more commits per submission |
| What makes two verdicts independent? | Their verifiers and the holders of their copies share no site | Two verifiers at different sites: one site's ingest node could falsify the projection for an honest verifier, and its own verifier would agree |
| A site with one of two copies is lost | A verifier downloads the body and projects it itself | Copying undecided bodies again: a transfer, a sync and a commit before the verdict, and a repair mechanism to keep |
| How many holders check a mask claim? | One for a match, two sites for a mismatch | Two for a match. A subset of four coordinators has two holders, so one coordinator down would stop every acceptance. A false match only fails the audit of the sum, and a liar can stall a round anyway |
| Which orders are in the chain? | Only those that took effect | All: a replay would need every check that depends on rounds and on the model, and an auditor has neither |
| How does an upgraded cluster learn its operator's key? | A majority signs the charter, each after seeing the operator's certificate | Trusting the first upgrade entry: a hacked site could send it. A new `consortium.toml` on every node first: replicas with different files would diverge |
| How does a node avoid verifying twice? | A memo of valid signatures in the process | Batch verification: it may accept what strict verification rejects, so replicas with different batches could diverge on a hostile bank's signature |
| How is a refusal signed? | A second call, to two coordinators | A signature on the first answer: it names a liar, but the bank is still left out |
| What confines the stand-in? | A child on pipes, with a limit of zero open files | Seccomp or Landlock, which would be stronger. Where the kernel or a container lacks them, a cluster without verifiers could decide nothing |

## Cost

All runs had four coordinators at four sites, on a machine with 32 cores that others were loading, so the latencies are upper limits.

| Run | Load average | Receipt p50, p99 | Turnaround | Service CPU |
|---|---|---|---|---|
| 1,000 banks in 15 s, release build | 55 | 23 ms, 45 ms | 63 ms | 59 s |
| `standard_burst`, one round, release build | 60 | 61 ms, 316 ms | 411 ms | 115 s |

In a profile of the coordinators during the first run, `curve25519-dalek` had 7.1% of the samples and the kernel 52%. That share covers every signature that they make and verify,
so neither batch verification nor verifying ahead of the apply thread was built.

The leader first asked further key holders after a fixed 200 ms. It now waits for 10 ms, two round trips and twice its own check. With one follower paused for 0.4 s in every 1.5 s
(300 banks, debug builds side by side, load 60 to 90), the receipt p50 fell from 69, 125 and 47 ms to 54, 105 and 42 ms. The p99 stayed at 0.5 s, which is about the pause. Those runs also
hedged a verifier's fetch after 30 ms instead of 200 ms. That was reverted: under a backlog, it would add one download per submission.

## Wrong guesses and holes found on the way

- A header without its commitment was logged and refused for good. Any coordinator could therefore drop the commitment, or attach another bank's, and have an honest bank blamed. Such a header is no longer
  logged, and a foreign commitment makes the command invalid.
- An entry for a round that had not opened passed the leader's check, and would have failed every replica's check later. A follower could so have framed the leader. It is now invalid at once.
- The first check of snapshots let a participant's key be "enrolled or revoked". A forged snapshot could list any key as revoked, and fill a round with the liar's own updates. Participants are now checked against
  the roster at the head that the announcement names.
- With three sites, a verdict from site C on A's copy leaves only B independent. If B then fails, nobody is. After 3 s, each site may therefore add a verdict that relies on no holder.
- One coordinator could drop a revocation and answer that it was applied. The operator's client now asks a second.
- `operator roster` first listed the nodes too, which broke a test that counts its lines, as a script might. They have their own command.

## Refusals in snapshots

Snapshots first kept no evidence for the refusals of headers and bodies, nor for any refusal in an ended round. A lying leader could plant one on an honest coordinator, and so get it signed twice.
It could also plant the cause and let the honest replica draw the conclusion: a header of an earlier round, a commitment under another key, a first reporter of a mismatch, or the digest of the bank's
current commitment in an earlier round, which made the bank a replayer.

| Option | Result |
|---|---|
| Turn every unsupported refusal of a snapshot into `unverifiable` | Replicas would differ, and a resend could get another answer. Not built |
| Sign no refusal of a round that came in a snapshot | `status` would still show the false reason, and a true one might find no two signers. Not built |
| A digest of the refusals in the certificate | Covers ended rounds only, and not one that an eviction ends. Not built |
| **Keep the evidence with the round, and derive each refusal again** | Chosen. It costs one log entry's verdicts per refused proof, or up to four commitments per bank with refused headers, for `retained_rounds` |

`replayed` now needs a signed header of the earlier round. Verifying every past header in a snapshot was the alternative: 3,000 signatures per retained round.

## Holes that a second review found

A model that had not written the code compared it with the design. Each of these has a test.

| Hole | Cause |
|---|---|
| A snapshot could add a member of the liar's choice | After a completed change, the expected list held the newcomer twice. Equal length and "contains all" then left one entry free |
| A snapshot could revoke the operator's key, and so prevent the eviction | Extra revoked keys were allowed for version 1, and compared with the banks' keys only |
| A leader could make every later eviction fail | A replica archived a certificate on a forked ledger, or completed one that held false signatures. Its state then failed the check that a restart must pass |
| A confirmed order could be ignored | The liar and one honest coordinator confirmed it. The liar and the two others are a majority |
| The leader's view deleted bodies and retained proofs, and could bind an ingest node to a forged round until its restart | The view was believed. The view could also list the liar's ingest node as a coordinator, which would have outlived the eviction |
| A snapshot could shorten the archive, clear `retain_proofs`, open a paused round, or count the verdicts of a node that was revoked earlier | Only the current round was compared with the operators' chain |

Two reported gaps were left as they are. A mask match by two holders would stop acceptances while one of four coordinators is down, and a false match only fails the audit. Projecting a masked update in the
coordinator's process turned out to parse nothing: it compares version bytes and hashes the rest, which a test now pins.
