# A third review of the eviction

## Problem

Nobody had checked the fixes of the [second review](eviction-review.md), and one seed of the eviction's simulation failed. This review read each fix for a way around it and for an honest path that it breaks. It also
asked who else can speak to Raft, since every test and the simulation take the adversary from the committee.

## What it found

Each row has a test. The first needs the new option, and the others failed before their fixes.

| Fault | Cause | Fix |
|---|---|---|
| A site whose coordinator had not joined yet could stall the cluster for good | Any coordinator's certificate can take over Raft. `revoke` needs the log, and `evict` refused a coordinator that was no member | `evict --non-member` |
| Such an eviction would have aborted a round whose certificate the site could complete | A member that was evicted earlier counted as a signer of nothing, but the second coordinator may be at its site | One unknown signature counts whenever the committee has an evicted member |
| With 4 coordinators and no second fault, an eviction could drop an order that had succeeded | The client signs again after each answer but a confirmed success, and confirmed by id. The leader gave two members two of these orders, and the third one that had failed earlier. The tie went by position | After a repetition, the confirming majority must have one head |

## Options

**A coordinator that is no member.** Refusing its Raft messages would remove the cause, but a follower that has missed a change learns of it from the new member's entries. Accepting only registered coordinators for an eviction would
not do, because the site can take over before its order is logged. Accepting every id would abort a round for a typing error, so it takes an option.

**Repeated orders.** One time for all repetitions leaves those on different heads. Confirming by digest changes an RPC that operators of 0.2 use. Comparing heads needs only the client. It is skipped on the first attempt, where the id names one order,
because a concurrent order makes it fail, and a repetition uploads a model again.

## Seed 9424

After a lost disk, only the liar and the replaced member hold one of the certificates. The new member need not have it, since the leader decides when that is ready. A liar and a lost disk are two faults in a committee that survives one, and the
threat model excludes it. A signer's record keeps one certificate, which does not close a longer gap.

Asking former members in every eviction was not built. The restored state cannot tell which of them are retired, so each eviction would wait 10 s for them, and would read a transcript from a site that may have been replaced for lying.
The state that `--suspend` saves belongs to no particular coordinator, so the operator [copies it](../docs/membership.md#a-certificate-is-missing) with the blobs. The error now says so. A test does that on real processes with three empty disks, and
the simulation does it on that error alone. 25,000 seeds pass, of which only 9424 needs the copy.

## The changed tests

| Test | Result |
|---|---|
| The forged restart | Stricter: it counts downloads instead of searching a log |
| The restart checks of the scenarios | As strict. The digest is now checked by `verify`, with a state that cannot be decoded |
| `a_retried_operation_keeps_its_id` | As strict |
| The signer of version 1 | As strict, and closer to a real announcement |
| Subset keys by committee | **Weaker.** The oracle accepted any honest key for a subset, even one that the adversary holds. It requires the subset's own again, and a scenario swaps two offers |
| `SignedAnnouncement` within `SubsetKeyOffers` | **Weaker.** No test reached the check of the signatures that stand in for the offers of version 1. A scenario now does |

## What held

- **The budget of an honest ingest node.** With 7 coordinators, 7 ingest nodes and 1,000 banks on an overloaded machine, the whole log file peaked at 8.3 MB, commitments included. One node's budget was 41 MB.
- **The pace of rounds**, by reading. An honest round lasts 0.9 of its duration, a lagging signer pays only for the rounds that it sees, and a snapshot can neither change the duration nor return to an earlier head to fill the bucket.
- **The applied index as the hint**, by reading. It is published under the lock of the state, so a sync covers whatever its caller has read.

## Not fixed

By reading, a hacked holder can pad its report and its verdict to 64 KiB per body, which an honest ingest node logs at its own cost. That exceeds the budget only of a node that takes over half of the bodies, in a round of over 256 banks. The alarm then names the honest node.

A node that starts sends no heartbeat until it reaches a majority of the committee, even if it reaches the leader.

## A further review

A model reviewer that had seen none of the code read the eviction, the signer's rules, the snapshot checks and the operator's client at `3253720`. It found no fault in the fixes above, and three more.
Each was reproduced in the simulation, and none on real processes. Another model reviewer read the two fixes (ff38bec) at 4785eac, and found no fault. If an honest member leads by over 16 epochs, the bounded epoch is too low, but
only stalls that attempt: a signer freezes for no epoch at or below its own, and each attempt raises those of the others.

| Finding | State |
|---|---|
| The operator replaces coordinator A with N, the hacked leader withholds the signatures, and the operator cancels by revoking N. The eviction checks its majority against the old committee, and then settles the successor. Two active members remain of a majority of three, for good | **Open.** The leader may hold a majority on the successor, so the eviction cannot drop it. Either the revocation must not outlast the successor, or the successor must be signed away before a cancellation succeeds |
| The hacked site replaces its coordinator with another of its own, and releases the successor as the eviction starts. The new member reports a frozen epoch of 2^32 - 2, and every honest signer freezes at the last epoch | One report now counts for at most 16 epochs more than the next. That eviction still names the wrong member |
| A bank has an operator's public key enrolled as its own, and its revocation then denies the operator | A revoked key denies only certificates of banks |

## The runs after the last fixes

- **Simulation:** seeds 0 to 26,999 pass. Four draw the [loss that was fixed later](bugs/last-rounds-at-replaced-member.md): one a certificate, three a receipt.
- **100 evictions under load: not passed.** The machine had a load average of 110 to 380 on 32 cores, and the run was stopped after 63. In 59, every waiting bank got its answer; four of those, all in the first minute, took 10.3 to 16.1 s instead of
  at most 10 s. In three, the next round of 1.5 s had too few banks. One timed out after 90 s, with the evicted coordinator stopped and the others running rounds. Its log does not show whether every bank had
  skipped the awaited round, or a call had no answer.
- **100 evictions under load, on an otherwise idle machine: passed** at `14a659d`. The last answer came within 2.5 s. All 100 aborted the running round.
- **Simulation with attestations,** at `bac16da`: seeds 0 to 26,999 pass, with no excused loss. 4,940 of them change the committee.
- **New seeds,** at `95997f0`: seeds 27,000 to 51,999 pass. 4,638 of them change the committee.
- **100 evictions under load,** at `95997f0`: passed, at a load average of about 200. All 2,593 waiting calls were answered; the last answer took 2.6 s in the median and 9.85 s at most, against a limit of 10 s.
- **Further seeds: not passed.** Of seeds 52,000 to 69,322, at `1faaf17` and `a29e4ef`, two leave [a round without its announcement](bugs/open-aborted-round-lacks-announcement.md).
- **100 evictions under load,** at `a29e4ef`: passed. All 2,259 waiting calls were answered, within 2.7 s.
- **New seeds:** 200,000 to 224,999 pass at `ac158c1`, and 225,000 to 249,999 at `73a1ea2`.
- **100 evictions under load, at `73a1ea2`: one run failed, and one passed.** At a load average of about 100, [one next round had no bank](bugs/open-unexplained-observations.md); the other 99 answered every call within 10 s. At a load average of about 30, all 2,351 waiting calls were answered within 2.9 s.
