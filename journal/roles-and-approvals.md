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
| 6 | One key cannot invalidate a proposal, without a hacked coordinator (finding 4 below) | A proposal depends on approved orders, on its approvers' own withdrawals and on time | S `steps_apply_once_*`, `proposal_ends_*` |
| 7 | One key cannot starve its revocation | See "The race for the head" | S `one_key_neither_*`, O `key_that_keeps_moving_*` |
| 8 | One key cannot fill a queue | 16 proposals per key; a complete proposal is always admitted; files need no pool. 16 MiB of chain per pinned key | S `one_key_cannot_grow_*` |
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

An eviction needs one `Evict` order per attempt, so its step can repeat until any other order but `Pause` follows. After that its approvals restart nothing, also on an earlier chain, since a member that has applied them always checks its own chain.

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
- Refused orders are recorded in the state, [within a quota](bugs/refused-orders-fill-the-state.md). They are in no chain, and an eviction drops them.

## Independent review

A model that wrote none of this code did the review; no person has. It read the code at `39d1b8ae`, and followed `docs/roles.md` with the command line of `fa33e033` on a loopback cluster of four sites with a threshold of 2.
It wrote no client of its own and ran none of the project's tests, so what needs a modified client is marked "by reading". Paths are under `crates/`; `core` is `proofgate-core/src`, and `node` is `proofgate-node/src`.

**Result.** For orders that go through the log, the requirement holds: no single key lowered the threshold or gave an admin's order, readers and auditors changed nothing, and two sites replaced a third's key.
**It does not hold for restarts.** After any approved eviction, one admin can restart the cluster alone and drop later approved orders (findings 1 and 2).

### The claims

| # | Verdict | Evidence |
|---|---|---|
| 1 | Holds | One admin was refused `revoke`, `set-threshold`, `add-operator`, `evict`, and `drain` and `register` at another site. A second signature of the same admin, or of an operator or an auditor, did not count |
| 2 | Holds, by reading | All three log commands reach `check_order` (`core/state/operate.rs:67`). `Upgrade` is refused once there is a charter, by the state machine and by the replay. Snapshots replay the chain and must extend the member's own |
| 3 | Holds | `set-threshold 1` failed alone and passed with two sites; so did the raise by proposal. The founding head was only read |
| 4 | Holds, except for `Evict` | A second `apply` of a revocation added no order. One approval of an eviction restarted the cluster three times, and once more after later orders (finding 1) |
| 5 | Holds | An admin's approval of its own revocation did not count, and a revoked admin's stopped counting. `set-threshold 4` with four sites was refused. A key was revoked and replaced as documented |
| 6 | **Does not hold** | One `register` by an operator makes an approved proposal fail (finding 4). Keys, the threshold and revocations are not affected |
| 7 | Holds, by reading | `refuse_unauthorized` asks the pool first. The race was not run |
| 8 | Holds for the pool, not for the chain, by reading | Finding 6 |
| 9 | **Does not hold** | Findings 1 and 2. Without any approved eviction it holds: an admin, an operator, an auditor and a reader were each refused |
| 10 | Holds for keys and the threshold only | A member refused a restart that dropped an operator's revocation, and accepted one that dropped a bank's (finding 1). An approval that was never used can drop both (finding 2) |
| 11 | Holds for `abort`, by reading | `may_abort_sealed` is right. An eviction also aborts a sealed round, and only the client waits for that round, so finding 1 bypasses the claim |
| 12 | Holds where tried | About ten commands under each of the four roles, and the table in `node/coordinator/access.rs` by reading. Finding 7 is an RPC whose role is too low |

### Findings

**1. High: the approvals of a completed eviction restart the cluster again, and drop later approved orders.** `core/eviction/responder.rs:129-145`. Reproduced.

"Evictions drop orders" says that the dropped `Evict` makes the member check its own chain. But the attacker need not drop it. It presents the chain *up to and including* that `Evict`, and appends another. In that chain
`has_completed_eviction` is false. The dropped orders, such as `Revoke` of a bank, `RotateKey`, `Configure`, `Enroll` and `Resume`, are not `is_relevant`, so the own chain is never checked. The test presents the chains from before the
eviction and from after the next order, but not the one between them.

- Steps: two sites approve and run `evict coordinator-98 --non-member`. Copy the coordinators' directories. Two sites approve `revoke bank-4` and a `configure`; save coordinator 3's directory. Start the copies, where one admin runs `apply`
  with the old file. Then start the saved coordinator 3. The copies only stand in for a client that builds the restart itself.
- Result: coordinator 3, which held both orders, followed the restart through `check_restart`. Bank 4 was enrolled again, and `retained_rounds` was back from 50 to 5. `operator log` showed neither order, and `audit verify-export` passed.
  In a control run, in which the member also held an operator's revocation, it refused.
- By reading: the attacker can be any admin of that time who is not revoked, since the approvals are in the chain and it can add its own signature. No expiry applies (finding 2). Only a later order on operators' keys, the threshold or an eviction ends the exposure.
- Fix: in `check_dropped_orders`, refuse whenever the member's *own* chain has completed this proposal's eviction, whatever is dropped. The evicted site cannot cause that, since it is revoked from the `Evict` on. Add the intermediate chain to the test.
- Related, and reproduced: until an order other than `Pause` follows, one approver can repeat the restart at will, and a running cluster needs no such order. Have the eviction's command end with one.

**2. High: the approval of an eviction never expires.** `node/coordinator/eviction.rs:408-430`, `core/eviction/responder.rs:170`. By reading.

Only `Freeze` compares the expiry with a clock. `InstallRestart` needs no earlier freeze, and its replay uses the time that the signer states. Scenario: during an outage an admin proposes `evict coordinator-4`, and the site comes back.
After 7 days `pending` no longer lists the proposal, and `withdraw ID` no longer finds it. Months later a hacked admin of another site, who kept a copy, adds its signature and sends a restart with a backdated order. No leader is involved.
Site 4 is evicted. The member's own chain authorizes that, so every order since the proposal can be dropped, also those on other operators' keys and the threshold.

Fix: a restart that an operator sends needs a member that has frozen for that epoch, or an approval that has not expired by the member's clock. One that a peer offers needs the same, or a second peer, as `needs_restart` already asks for an unknown signer.

**3. Medium: the proposer chooses the expiry and the count of approved orders, and `approve` does not bound them.** `core/state/authority.rs:412`, `proofgate/src/operator/proposals.rs:96-127`. Reproduced, by editing one byte of a file and signing it again.

- A proposal "valid until 2103" was approved online and applied, although the docs say 7 days.
- A count that is one too high is refused online, but signed with `--offline`. That `configure` then undid a later approved one (50 to 5), while its unedited copy was refused as superseded.
- An eviction with the count 0 is refused online, but was signed with `--offline` and ran. Its runner may then drop every approved order of the cluster's history.

Both values are printed, but an offline admin has nothing to compare the count with. Fix: `sign_proposal` refuses an expiry beyond now plus `PROPOSAL_LIFETIME` and a tolerance. `--offline` requires the expected count as an option, from the admin's own site.

**4. Medium: one operator can block approved registrations and new coordinators.** `core/state/authority.rs:113-121`, `core/state/registration.rs:21-33`. Reproduced.

`Register` needs no proof that the site holds the key. While `add-coordinator` was pending, an operator of site 3 registered the newcomer's public key as `verifier-11`; the approved order then failed with "key … is in use or revoked".
The test had the authority issue that certificate, since the command checks it. The coordinators see no certificate, so a modified client needs none. `pending` shows every key, so this can be repeated until the operator is revoked, and the key stays unusable afterwards.
Likewise, site 3 registered `verifier-6` first, and site 1's approved registration failed. The threat model admits the taking of ids, but also says that such orders "invalidate no proposal".

Fix: let an approved registration or succession take a key or an id from an ingest node or a verifier that was registered without approvals. At the least, correct claim 6 and the threat model, and say to revoke the key first.

**5. Medium: one operator undoes an approved `drain`.** `core/state/authority.rs:112`. Reproduced.

Two sites drained `coordinator-3` and `verifier-5`; an operator of site 3 undrained both alone. The others thus cannot keep work from a suspect site short of a permanent revocation. Fix: `Undrain` needs admins if the node's latest `Drain` carries approvals.

**6. Low: the quota does not bound the chain.** `core/state/order.rs:217`. By reading.

Every approved step resets it, and the chain is never shortened. One key can add 16 MiB after each, and reaches the 1 GiB limit of `Freeze` and `InstallRestart` after 64 approved orders; a site with several keys sooner. No eviction is then possible.
Each `ListProposals` replays that chain. Fix: an alarm on the length of the chain, and a total per key that only a `SetOperator` for that key resets.

**7. Low: any admin sets the seal limit.** `node/coordinator/eviction.rs:314-325`. By reading.

`LimitSeals` needs no approvals, and the last call wins. One admin can keep rounds from sealing with no entry in `operator log`, and the site under eviction can raise the limit that the eviction has set. Fix: carry the approvals, and check them as `Freeze` does.

**8. Low: documents and messages.** Reproduced, except the first.

- "Evicting a site revokes its keys" is false for readers and auditors without `--site`, as in the guide's own example (`core/state/order_effects.rs:55`). The evicted organization keeps reading models and outcomes. Recommend `--site` for them.
- `withdraw ID` fails for a proposal that went through a file; `withdraw FILE` works, but is not documented. An admin who no longer has the file cannot withdraw. Print and accept the full digest.
- `evict` under a pinned reader, auditor or operator says "the key … is not pinned". `approve --offline` under an auditor's key says "approved".
- `approve --model` and `apply --model` ignored the option, so no model could be loaded under a threshold of 2. `f7e5bb05` addresses that; the review did not run it, and started its cluster under a threshold of 1.

### Not examined

Upgraded clusters, keys in a token, `restore` and `audit verify` of a published round were not run. By reading, the audit and the export replay the chain through the same check, and a restore is an ordinary proposal. None of them can notice that a restart has dropped an order.

### Answers

The reviewer has not seen these changes. Its reproductions were not run again; the tests below cover the same cases.

| # | What was done | Test |
|---|---|---|
| 1 | Fixed. A member whose own chain has any step of the proposal checks the eviction against that chain. I had reasoned only about chains that lack the `Evict`. The command also ends with a withdrawal, which closes the proposal | S `eviction_needs_*`, with the intermediate chain; O `two_sites_evict_*` |
| 2 | Fixed. A restart needs approvals that have not expired by the member's clock, unless the member has recorded it or two peers offer it. A freeze is no exception: an attempt that failed for the same epoch would admit an expired approval of another eviction | S `backdated_restart_*`; O `missed_restart` |
| 3 | Fixed. `sign_proposal` refuses an expiry beyond 7 days and an hour. `--offline` requires `--approved-orders`, and both modes run one check of the count | O `two_sites_approve_*` |
| 4 | Fixed as far as claim 7 is: an honest coordinator logs no order without approvals that takes the id or the key of a node in an open proposal. A site whose coordinator is hacked too can still log it, and is evicted. Taking a key or an id away from a node would end the rule that a registered key never changes, on which stored evidence rests. Letting two nodes share a key would let the taker present the other's signatures as its own site's. A signature of the node's key in `Register` would cover keys and not ids, and needs a further file from each node | O `key_that_keeps_moving_*` |
| 5 | Fixed. The latest *approved* order on the node decides; otherwise the site would drain it again itself, and then undrain it | S `site_cannot_end_*` |
| 6 | Fixed. Only a `SetOperator` for a key resets its quota, so the chain grows by 16 MiB per approved pinning at most, and needs no alarm | S `one_key_cannot_grow_*` |
| 7 | Fixed. `LimitSeals` carries the evicted coordinator and the approvals, and has no effect unless `check_eviction` passes and they have not expired | O `two_sites_evict_*` |
| 8 | Fixed. The docs recommend `--site`. `approve` prints the whole digest, and `withdraw` takes it. Both messages are corrected | O `two_sites_evict_*`, `auditor_reads_*` |
