# Promoted models

## The problem

`model get` returned the latest model. In a trial, most banks lost their fraud labels, recall fell from 0.135 to 0.001 with a healthy cluster, and the good model had expired 22 rounds later. Production needs a model that
people have approved, that stays, and that a service can verify without being a member.

## Where a promotion lives

| Option | Verdict |
|---|---|
| A map of tags in the replicated state | Needs a field in the snapshot, a check of it against a lying leader, and a rule for evictions, exports and salvages |
| **An order, read from the operators' chain** | Chosen. All of those already carry the chain. The only new rule is that `list_public_blobs` names the models |

The order names the model's hashes, and the state machine compares them with the round's certificate. It travels as `LoadModel` does: a coordinator copies the blobs to a majority before it logs the order, so a promotion
cannot race with the expiry of its round, and an expired model can come from an export.

## What a reader verifies

| Option | Verdict |
|---|---|
| The round's certificate | Shows that the model was trained, not that it was approved |
| The signed order alone | Its approvals mean nothing without the roles and revocations at that point of the chain |
| The whole chain | Trusts no coordinator, but shows every reader the roster, the sizes and the settings. It proves no freshness either: a prefix is a valid chain |
| A field in the next certificate | Changes a signed format, and waits for a round, which a paused cluster never has |
| **A record that each coordinator signs on request** | Chosen. It is the trust that banks already place in a majority, and takes no log entry and no signer's record. A majority of equal linearizable answers is also the latest |

A waiting reader polls one coordinator for 30 s, and believes only the majority that it asks afterwards.

The role `reader` could call `GetRound` and `ListCertificates`, and so learn the hash of every model, aggregate and list of participants, and download them. It now has `GetPromotion` and `ReadBlob`. An ingest node knows no
roles, so it [serves no reader](bugs/reader-downloads-any-model.md).

## Wrong guesses

- I assumed that a proposal is approved soon. With the defaults a round expires in two hours, and an approval may take seven days, so the usual promotion would have failed. The collection of garbage now spares the models of open proposals.
- A promotion names the cluster that trained its model, for restores, and only one of the own cluster was checked. So a hacked admin could have proposed any model as "round 288" of another cluster, and an approver would hardly notice.
  Such a promotion now needs a cluster before round 1, and `approve` signs it only as a part of a restore.
- A restore first took the readers from `OperatorChain::from_unverified`, whose lookups find no key without a charter. It restored none, in silence; the test found it.

## Times

With a test build, four coordinators on three cores of a busy machine, and 2,000,000 parameters: `promote` took 210 ms, `model get --tag` 113 to 134 ms in three runs, and `model verify` 29 ms.

## Not built

No order releases a promoted model. It can be added as a further operation if tags such as `candidate` turn out to move often.
