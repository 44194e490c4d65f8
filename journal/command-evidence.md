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

## Not closed

Snapshots keep no evidence for refusals of headers and bodies, nor for any refusal in an ended round. A lying leader can plant such a refusal on an honest coordinator, and so get it signed twice.
Closing that needs the refused commitments and the holders' reports in the ledger for `retained_rounds`.
