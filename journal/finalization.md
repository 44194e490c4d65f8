# Finalization

`r` is the round trip between sites. Unless a row says otherwise, the figures are from four sites 200 ms apart, 40 banks that send in the last 2.5 s and 200,000
parameters, on one machine of 32 cores with a load of 250 to 500. They are differences between the coordinators' debug logs. Whole rounds vary too much there to
show one change, and the log separates the steps.

## Problem

`0c510e2` needed 21 `r` from the deadline to the certificate. With decisions in batches and pipelined appends, 6 `r` still lay between the leader's last decision and the banks at a follower.
The code was four futures, which the deterministic simulation imitated. A holder that was alive but slow kept a fold for 1.5 s plus 0.1 s per MB, and a mask sum for
0.2 s plus 0.07 s per MB: 7.5 s and 4.2 s at 60 MB.

## The least that the promises need

A signer must know the set (0.5 `r`) and have the other sites' shares (0.5 `r`). A majority must have stored their sum before a key leaves (0.5 `r`), the keys must
arrive (0.5 `r`), and a majority must have audited and stored the result (0.5 `r`). That is 2.5 `r` and four dependent writes: the sum, the seal, the result and the
certificate. A blob takes two syncs, for its file and its directory, so there are six.

| Step | Before | Now | Measured before | Measured now |
|---|--:|--:|--:|--:|
| The last fold and the seal's majority | 3 `r` | 2 `r` | 0.57 s | 0.44 to 0.45 s |
| The keys | 1 `r` | 0.5 `r` | 0.21 to 0.22 s | 0.10 to 0.12 s |
| The audit and the certificate's majority | 0.5 `r` | 0.5 `r` | 0.15 to 0.18 s | 0.15 to 0.17 s; once 0.32 s |
| The certificate's commit, as a follower sees it | 1.5 `r` | 0 | not logged | 0 |

The total falls from 6 `r` to 3 `r`. The remaining 0.5 `r` is the coordinators' request for the shares.

## Changes

| Change | Its own gain |
|---|---|
| After the deadline, coordinators fetch small shares straight from the holders | 0.12 s in one pair of rounds; at most 1 `r` |
| Coordinators connect to the holders 1 s before the deadline | A last fold on new connections took 1.00 s. The fix was not measured apart |
| A request for a key waits at its holder | 0.11 s |
| A streamed model is delivered before the certificate's commit | 1.5 `r`. Three rounds each turned around in 2.57 to 3.00 s before, and in 1.70, 1.76 and 2.71 s after. The last receipts also came 0.4 s earlier, and 2.71 s had the new connections |
| A fold builds on the previous one before that is logged | Up to 1 `r`, when the last decision falls into that commit. Not measured |
| Polls start 1 s before the deadline | 0.5 `r`, when no fold follows the deadline. Not measured |
| Folds are 5 s apart instead of 2 s, and a reducer adds its own share without a call | 60% fewer folds away from the deadline. The CPU time was not measured |
| Sums have their own connections | One coordinator saw the seal's majority 0.1 s after the others, while it fetched from a throttled site. The gain was not measured |

## Delivering before the commit

[signer.md](signer.md) had rejected this, since a read of the latest round could miss a certificate that another bank holds. Every such read now sees a complete round, and can
ask the signers. If enough of them have not signed to rule out a majority, it answers at once; otherwise it waits for the log. A read fails only while the answer is
open, for which a coordinator must be down and another unable to sign. Models that come with the certificate keep the commit, and their reads ask nobody.

The first version answered from the signer's record. A test that holds the signatures between the record and the network then blocked every read. The answer is now whether a signature may have *left*: it has been offered to
the polls, or an earlier process had recorded it.

## Slow sites

Sixty banks, 2,000,000 parameters, the exact step and sites 20 ms apart, from `workloads/slow_nodes/`. One run each, at a load of 100 to 200.

| Fault | Published, slow | Dead | Turnaround, slow | Dead |
|---|--:|--:|--:|--:|
| A follower's site at 40 Mbit/s | 0.87 s | 0.35 s | 3.04 s | 0.90 s |
| A follower's syncs take 2 s | 3.02 s | 1.08 s | 3.66 s | 1.89 s |

In the first row, a mask sum from the slow site was hedged after 0.6 s. The turnaround misses its target: in a second run, 2 of 60 banks needed 1.6 to 1.8 s after the certificate.
One stayed with a slow node after its probe, and one got the certificate late. In the second row, the last decision came 2.3 s after the deadline, and the certificate 0.73 s after it.

## Runs that failed

Two runs of `distant_sites.toml` and one of `thin_site.toml` were invalid on this machine, where tasks waited for a core 80% of the time. Banks started up to 57 s late, and Raft's heartbeats timed out.
In both runs of `distant_sites.toml`, the backlog then drained at about 10 decisions per second for 20 s or more, and the round was published after over a minute. One of them raised `bodies_lost`
while the nodes were starved, and lost no body. In the first, the certificate had its majority 0.93 s after a last fold of 685 bodies began.

## Not changed

| Candidate | Why it stays |
|---|---|
| The `Seal` entry | Nothing waits for it. It tells a coordinator that has restarted, or missed the last fold, which sum to fetch |
| The 100 ms before mask sums travel | It never applied to a complete set, only to one that may still grow |
| The flush of headers | It runs beside the last uploads, which were decided 0.3 to 0.9 s after the deadline's entry |
| Signing the seal before the sum is durable | It would save 1 `r`, but a round that then loses a body would be aborted after its masks were released |
| Pushed signatures | A poll that already waits is as fast, and survives the receiver's restart |
| Holders that push their shares | It would save 0.5 `r`, but an ingest node has no log, and learns of a decision no earlier than from that request |
