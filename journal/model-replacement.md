# Replacing the model

## Problem

Undoing a poisoned model meant a new cluster: a new authority, new certificates and a new `consortium.toml` on every machine. So did a new architecture. Every party checks that a round
starts from the model in the previous certificate, so a replacement has to be part of that chain, and one hacked site must not be able to cause one.

## Options

They were compared on paper, by what each changes in the signer, the eviction and the bank.

| Option | Cost |
|---|---|
| The next announcement names another base, justified by an order | A paused cluster has no signed statement of the new model. Banks need the operators' chain to check a link. An eviction's abort can no longer take the model from the last certificate |
| A new kind of certificate between two rounds | New promises in the signer's record, a new case in the eviction's settlement, and a certificate without an announcement for the audit and the history |
| **A round that opens and ends at once, as an abort that names the order** | Chosen. It uses one round number, and displays must tell it from a failure |

With the third, "one announcement and one certificate per round" already makes the replacement unique. The only new rule is when an abort may change the model.

## Using an order once

A leader that could repeat an old order could roll the model back at will. Binding the order to one round number prevents that, but loses the order silently if an eviction aborts that
round. A field for the pending order would be state that a restart has to carry. Instead, the certificate names the order's index in the chain, and an order is due until a certificate has that
index or a higher one. The order names a round that has ended, so the search reads few certificates. The signer checks their hashes against the signed predecessor; without that, a
leader could hide the first replacement.

## What the commands do

A rollback downloads the model and sends it again, like `load-model`. That costs a transfer, but needs no second path to make blobs durable, and works from an export too.

`load-model` used to fail after round 1, so a setup script was harmless when run twice. It therefore replaces the model of a running cluster only with `--after-current-round`.

## Three faults of the first version

After a rollback, a bank with deterministic training sent an update that it had sent before, and two sums that differ by one bank reveal that bank's. The library already refused that after an aborted
sealed round, but remembered only the updates of the latest model. It now keeps one small file per update, named by the model and the weights; one list would be rewritten in every round, and could
never be cut, since an export restores any round. A repeat after a published round is refused only if a replacement lies between, so that a trial with zero updates keeps working.

The warm-up of the bounds and of the momentum counted from the cluster's round 1, so a model that was loaded later had one round of it instead of three. A counter in the certified profile
would have changed a format that banks of 0.2 decode, and the order's `ended_round` is off by the rounds that the order waits. The count is therefore derived from the replacements in the certificates.

`operator configure` merged its keys once, and signed the result again when another order came first, which undid that order. The operation is now created after each read of the chain's head.
`operator checkpoints` and the version that `resume` orders had the same fault.
