# Roles and approvals

## The problem

Every pinned operator key could give every order alone. In a trial of 0.4, a key that had been added so that an auditor could read `status` revoked the founding operator, enrolled banks, expired the audit data and evicted a
site. The threat model survived a hacked site only by assuming that the site held no operator's key, which no consortium of four organizations can arrange.

The goal: no key, and no site with all of its keys and nodes, can change who is trusted, what is learned or what is kept; nor lower the threshold, nor block its own removal. Stored chains and logs replay as before.

## The design

| Part | Where |
|---|---|
| Roles, sites and task scopes | `core/grant.rs` |
| Proposals, and what supersedes one | `core/state/approval.rs` |
| **The one check**, and the exhaustive classification of operations | `core/state/authority.rs` |
| The bytes of an approved order | `core/state/order_encoding.rs` |
| Open proposals at a coordinator | `core/state/proposal_pool.rs`, `node/coordinator/proposals.rs` |
| The role that each RPC needs | `node/coordinator/access.rs`; an RPC without a row needs an admin |
| An eviction's checks | `core/eviction/responder.rs` |

An admin signs a `Proposal`: the cluster, a nonce, the number of approved orders so far, an expiry, and the digests of its operations. Each step is then an ordinary order, signed by whoever submits it for the current head, and
carries the proposal and its signatures. `Authority::check_order` has two callers: the state machine, for every log command that carries an order, and `OrderedState::replay`, through which snapshots, restarts, the signers'
checks of replacements, exports and audits read a chain. It reads only the chain, the revocations of operators and the registry, so both callers agree. An earlier cluster has no grant and no threshold, which means "every key is an
admin, and one suffices", so nothing stored changes its result or its bytes.

## Claims, and how to check each

The tests are in `proofgate-core/tests/scenarios/approvals*` (S) and `proofgate/tests/operations/approvals.rs` (O). Every order in S goes through the log commands and through a replay, which must agree.

| # | Claim | Argument | Test |
|---|---|---|---|
| 1 | An admin's operation needs `t` sites | `check_quorum` counts distinct sites of valid signatures by unrevoked admins. `SetOperator` refuses a key that another id has, and a site without a coordinator | S `no_key_and_no_site_*` |
| 2 | No old format bypasses it | The check is in `apply_order_with`, below every command. An order without approvals counts as one approval. The old `AddOperator` needs approvals, and gives a key without a site | the same |
| 3 | The threshold falls only with `t` sites | `SetApprovalThreshold` needs the higher of both values. The first head covers the founding threshold and sites, so no order verifies under an edited `consortium.toml` | S `orders_do_not_verify_*` |
| 4 | An approval applies once | The index of a step is the number of orders in the chain with that proposal. The submitter's order id plays no part, so using up an id blocks nothing | S `steps_apply_once_*` |
| 5 | A quorum always remains | The approval of a key that the operation demotes does not count, so `t` sites survive each order. Setting `t` needs `t + 1` sites | S `others_replace_*` |
| 6 | One key cannot invalidate a proposal | A proposal depends on approved orders, on its approvers' own withdrawals and on time | S `steps_apply_once_*`, `proposal_ends_*` |
| 7 | One key cannot starve its revocation | See "The race for the head" | S `one_key_neither_*`, O `key_that_keeps_moving_*` |
| 8 | One key cannot fill a queue | 16 proposals per key; a complete proposal is always admitted; files need no pool. 16 MiB of chain per key between approved orders | S `one_key_cannot_grow_*` |
| 9 | One key cannot freeze or restart | `check_freeze` verifies the approvals. A restart's chain is replayed, and its signer must be that of the last `Evict`, who must be an approver | S `eviction_needs_*`, O `two_sites_evict_*` |
| 10 | An eviction cannot return to a time of less authority | See "Evictions drop orders" | S `sole_admin_of_the_past_*` |
| 11 | A site cannot have a sum unmasked and then abort | After its seal, a signer consents only if the chain has an approved abort of that round | S `sealed_round_*` |
| 12 | Each RPC admits exactly its roles | The test lists every RPC that an operator's certificate may call | O `every_rpc_admits_*` |

### The race for the head

Approvals do not name the head, but the order that carries them does, so a key that sends `pause` in a loop could win that race every time. The submitter therefore first gives the complete proposal to every coordinator. While
a coordinator holds a complete proposal that revokes or demotes a key, it logs no unapproved order of that key's *site*: with the key alone, two keys of one site would take turns. A site whose coordinator is hacked too can still
log its own orders. It is evicted instead, and an eviction appends its orders after the members have left Raft. The quota of bytes bounds the race in the state machine as well.

Reading has the same problem: `ListOrders` needs a majority to give equal answers. `propose` and `approve` read the chain from each coordinator instead, verify each copy, and take the second longest, which one liar can neither
shorten below an honest copy nor extend.

### Evictions drop orders

A restart may drop orders that a member holds, because a lying leader can fork the chain. Checking the eviction only against the chain that it brings is then not enough. In a cluster that began with one admin, that admin
can cut the chain before the threshold was raised, pin its own keys for three sites, and approve the eviction with them. Checking it against the member's own chain as well is too strict: the hacked leader keeps one member from
learning of a new admin, and that member refuses the eviction. So the member's own chain decides too exactly when the eviction drops an order on keys, the threshold or an earlier eviction, or a withdrawal by an approver of another site. One site
can make none of those.

An eviction needs one `Evict` order per attempt, so its step can repeat until any other order but `Pause` follows. After that its approvals restart nothing, also on an earlier chain, since the dropped `Evict` calls the own chain in.

## Options that were rejected

| Option | Why not |
|---|---|
| Admins sign the order itself, with its head | Any `pause` voids every pending approval, so one key blocks its revocation |
| An approved order names no head; the state machine links it | A leader could then drop or reorder the orders before it, and forks are compared by signature |
| Approvals name the last approved order, and must be next | Two pending proposals void each other. Its digest also differs between forks, which the evicted site can make by submitting the same approvals twice. A count does not |
| `Propose` and `Approve` as orders in the chain | An eviction must be approved while the hacked site leads and ignores orders |
| A wrapper `Operation::Approved(Box<Operation>)` | About 50 places match on an order's operation, and each that did not unwrap would silently miss a revocation. It also decodes recursively. `Order.approvals` costs 100 lines of serde instead |
| An operator may change the harmless settings | `duration = "1s"` expires the retained rounds in seconds, and `Configure` carries all settings |
| Any operator drains any node | One key could move all bodies and verdicts to two sites of its choice |
| `operator-N` is the admin of site N by default | One organization with two ids would silently hold two sites' approvals |
| `add-operator` without `--role` stays an admin | That is the hole. It now fails, and names the option |

## Wrong guesses

- I first classed every `abort` as daily work. Writing the threat model showed that this gave a hacked site, which now holds an operator's key, the sum of any round that it likes without publishing it. Claim 11 came from that.
- I first let an eviction register lost members under its own approval. Whoever runs it could then move the evicted coordinator to an honest site, and revoke that site's nodes. The registration is now a visible step of the proposal.
- Any approver's withdrawal first called the member's own chain in. The evicted site can add its signature to any proposal, so it could have made a lagging member refuse.
- A site's own coordinator seemed safe to drain alone everywhere. In a cluster of version 1, a replay derives coordinators' sites from *later* orders, so the state machine and the replay could disagree, and the chain would
  stop verifying at the next eviction. There it needs approvals.

## One place for an order's effects

`operate.rs` and `ordered_state.rs` each applied orders, and a snapshot check fails if the two differ. Now `operate.rs` only checks an order, and both call `order_effects.rs`. What is left on either side is what
the other cannot know: the round in progress and the pending committee, or the keys that were ever issued. The three log commands differ in three conditions, which are now in one function instead of two
overriding each other. The frozen log and the fixtures of every release replay as before.

## Times

Through the command line, with four coordinators on loopback and four cores, a test build, and a cluster that 0.4 had founded. One run, except where a range of three is given.

| Order | `propose` | `approve`, which applies it |
|---|--:|--:|
| Enroll 3,000 banks | 477 ms | 251 ms |
| Revoke one of them; the command waits until every node has the revocation | 97 to 108 ms | 547 to 797 ms |
| Evict a coordinator | 102 ms | 865 ms |

A `pause`, which needs no approval, took 93 to 107 ms there.

## What remains

The [threat model](../docs/threat-model.md#one-hacked-operator) lists what one site can still do. A reviewer should look first at these:

- The approver who runs an eviction chooses among forks, and can drop orders that are later than the proposal.
- Expiry rests on coordinators' clocks and on the submitter's stated time. `withdraw` is the mechanism that replays check.
- A signer's order record yields to any chain with more evictions. After a raise from 1, the former sole admin and a hacked leader could thus refill one *empty* disk with a fork from before the raise. It takes a majority to sign anything.
- Refused orders are recorded in the state without a quota, at 64 KiB each. They are in no chain, and an eviction drops them.
- No one but its author has reviewed this design.
