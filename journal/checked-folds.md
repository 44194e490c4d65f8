# Checking each fold at two sites

## Problem

In 0.4 one holder added each body, and the coordinators believed it. A false share was found by the audit, after the receipts and after the masks were released, and was repaired by a recount from the bodies
on disk. Bodies are now only in memory, so a false share followed by a power loss at the other holder would void every receipt of the round.

The leader had more power still. It named the base and the weights in its request, and a signer signed the receipts of any logged acceptance, whether or not a sum existed.

## Options

Only the last was built. The counts are for four sites whose bodies are shared in a ring, and are derived, not measured.

| Option | Sums between sites per fold | Why not |
|---|--:|---|
| 0.4: one adder, and a reduce-scatter over all nodes | Up to 19 | No check, and two hops between sites |
| A linear fingerprint from the other holder, with a challenge after the shares are fixed | 9 to 12 | A further round trip in every receipt |
| The same with a secret challenge for each coordinator and adding site, sent at once | 9 to 12 | The checker must add its bodies anyway, and then project that sum once for each challenge. It is new cryptography, whose secrecy depends on who may see which challenge |
| **Both holders add the same bodies, and hashes are compared** | 8 | Every body is added twice, 0.6 ms more at 2,000,000 parameters. The cost grows with the pairs of sites: 12 sums if all six pairs share bodies |

The first guess was that the fingerprint would save bytes. It does not: with hashes, half of the coordinators get each pair's sum from their own site.

For a body with one holder left, three ways were considered. The bank's resend needs the bank. A copy into another node's store needs memory, a report in the log and a second protocol. The coordinators could each read the body,
which triples the bytes. So a node of another site reads it, checks its hash, adds it and drops it.

## The argument

**Assumption.** At most one site lies, with all of its nodes and keys, as leader or not, and colludes with any banks. No site has two members of the committee. BLAKE3 and SHA-256 resist collisions.

For a sequence of submissions `S` in the round with announcement `a`, let `F(a, S)` be the blob that the weights of `S` and the masked updates named by the headers of `S` determine. A submission's id is the digest of its
header, which covers the digest of its commitment, which ends with the digest of the masked update. So `F` depends on no node's word.

**1. An honest adder returns the true range.** It stores a body only if that matches the header. For a body from a source it compares the hash with the digest in the request. An honest coordinator takes that digest from a commitment
that matches the header (`find_update_digest`). A reducer's cache is keyed by the whole request, so a lying coordinator's request cannot change an honest one's answer.

**2. An honest coordinator takes only true ranges.** `FoldPlan::derive_work` groups the bodies by the sites that its own registry gives their two adders, and refuses a body with one site. Both jobs of a pair have the same bodies
and weights by construction, and a job has only nodes of one site, so its reducer is of that site too. TLS authenticates each callee, whatever address the leader supplies. One of the two sites is honest, so bytes with the other's hash are true,
whichever of them sent the bytes.

**3. An honest coordinator signs `CheckedFold(a, hash(S), blob)` only for `blob = F(a, S)`.** By induction on the length of `S`. The base is looked up by the digest of a prefix of `S`, among the folds that this process has computed, and those
that a majority has signed. A majority has two members at least, so one is honest. The weights and their corrections follow from `S` and from the classes that the announcement fixes. The leader names neither a blob nor a weight.

**4. The state holds only true checked folds of its own acceptances.** `CheckFold` takes effect only with a majority's signatures, this round's announcement, and the digest of the first acceptances in this replica's ledger. A snapshot passes the same
check. So a leader that forks the log cannot pair one branch's acceptances with another's sum.

**5. A receipt has a true sum on an honest disk.** A coordinator signs a batch only if `Round::may_sign_batch` holds in the state that it signs: the state's checked fold covers the batch, and it is the fold that this process has synced. A receipt needs a majority.
With four coordinators, at least two honest ones have thus synced a true sum with the update. The exception is a round whose certificate a majority has signed, where a receipt promises nothing further.

**6. That sum stays.** Within a process, the checked fold only grows: the state machine never lowers it, and a snapshot must extend it. Across a restart, the signer's record has the head of the signed batches, and a coordinator
follows a checked fold only in a state that passes through that head. It deletes a fold with fewer participants only after it has synced such a later one. It never deletes as abandoned the synced fold, or any fold of an earlier process.
A blob is kept while another fold that is listed or being written shares it, since a colluding bank could upload a body that equals the true sum.

**7. That sum is used.** The finalizers and the seal take the checked fold whenever it has all acceptances, whatever `Fold` or `Seal` has named.

**What a liar can still do.** As the leader it can stall the round or have it aborted, as before: for example, by logging an acceptance without a fold and losing that body. As an adder it costs two failed folds,
and a further one whenever its avoidance ends. Two lying sites can agree on a false sum, and then only the audit and the recount remain.

**Liveness with a site lost.** Three coordinators give two further sites, and each has the ingest role. A body needs one holder that answers, and the signatures in the log let a coordinator adopt a base from a single peer.
Asking two peers to confirm the base would have needed no new command, but would stall a round after one site is lost and another coordinator has lost its disk.

## Review

A model reviewed the first version (`d4dbf16f`) by reading. Steps 1 to 5 held, step 6 did not, and step 7 was missing.

| Finding | Fix | Test |
|---|---|---|
| A snapshot could drop the checked fold, which four further requests then deleted as abandoned | A snapshot must extend it | `fold_checks::snapshot_cannot_drop_the_checked_fold` |
| After a liar's `Fold` with the same count, an honest leader sealed the false sum, and only a recount could repair that | Step 7 | `fold_checks::unchecked_sum_of_a_lying_leader_*` |
| After a restart, only the leader's word protected the fold behind signed receipts | The signer's head, and no deletion of inherited folds. A durable mark on the fold would add a sync to every receipt | `retention::tests::fold_of_an_earlier_process_*`. The check of the head has no test of its own |
| A shared blob could be deleted while the true fold was rewritten | Running writes count, and both deletions take one lock | The same |
| The classes and the round were read under two locks | One lock | None |

Two findings stay open. A round that 0.4 began needs all of its bodies for its first checked fold, and stalls with an alarm if one is lost; adopting its unsigned fold would let any leader pose as 0.4. And a hostile node can make an adder keep
one sum for each request of the last 3 s, which no budget in bytes limited [until later](bugs/unread-ranges-fill-an-adder.md).

## Not done

Receipts could be signed together with the fold, which saves the acceptance's commit and a round trip. But a signer signs one chain of batches. If a minority has signed a batch and its body is then lost, the next leader
needs a second consensus to replace it.
