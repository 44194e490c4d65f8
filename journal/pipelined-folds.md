# Pipelining folds, and hedging them

`r` is the round trip between sites. [checked-folds.md](checked-folds.md) has the check that came with this.

## Problem

In 0.4 one fold ran at a time. None started while an acceptance committed, and a pause of 0.2 to 1 s followed each. So a receipt waited for up to 3 `r` and a pause before its fold began. A fold also had four
timeouts, each of which doubled. One that reached them was discarded, and so was one whose leader changed, although its bytes were the load that had made it slow.

## Design

| Question | Choice | Rejected, and why |
|---|---|---|
| How does a fold name a base that is not durable yet? | By its sequence of submissions, which each coordinator resolves itself | By its hash: nobody knows that before the fold ends |
| When does the next fold start? | After a sum's length at 10 MB/s, or twice the measured work | The measured work alone: on a fast disk that allows ten folds of 5.5 MB per second, five times the budget of 4 GB synced per round. At 12.5 MB/s a round of 90 s could still sync 4.5 GB |
| What ends a slow fold? | Nothing. A replacement runs beside it | A timeout on silence, with progress reports through reducers and adders: a hostile or very slow node sends progress forever, so a limit on the duration would be needed as well |
| When is a replacement useless? | When calls to several sites are late while bytes arrive | Always replacing: on thin links the replacement must read whole bodies, which multiplies the load |
| How do verdicts outlive a leader? | A command without effect carries them, and each coordinator queues them as it applies it | Keeping them in the state: snapshots would need a further check. The cost is that the evidence is in the log twice |

Two wrong guesses were caught before any measurement. The hedge delay first followed the longer of the latest two folds, so one outage of a minute would have delayed the next hedge by two. And a node that an overdue fold waited for was
avoided for as long as that fold ran, which deadlocks three nodes when two have each hung once.

The deterministic simulation found that `Accept` and `CheckFold` must share an entry. The overload simulation found that an `Accept` which commits before its predecessor must not drop its evidence.

## Measurements

Development builds on four cores of a busy machine, one run each. The simulator reported too few cores for valid latencies in the later rows, so they overstate the time.

`distant_sites.toml` with 240 banks instead of 1,200, so 16 updates per second, and `r` = 200 ms:

| Code | Receipt p99, s | Published after, s | Turnaround, s | Folds | Their median, p90, ms |
|---|--:|--:|--:|--:|--:|
| 0.4's folds | 5.11 | 1.99 | 2.45 | 11 | 524, 1,124 |
| Pipelined, with connections in advance (`d4dbf16f`) | 3.33 | 1.71 | 1.84 | 127 | 429, 453 |
| A fold starts before its reports commit | 2.84 | 1.57 | 1.73 | | |
| `244bb67c` | 2.76 | 1.54 | 1.63 | 128 | 431, 456 |

The second row also has the resumable upload and faster masks, and the third the new failure detector, and the fourth bodies in memory. In the third run, a median receipt spent its 2.05 s as follows:

| Stage | ms | `r` |
|---|--:|--:|
| The upload and its copy | 430 | 2 |
| Verdicts and mask claims | 270 | 1 |
| From the batch's proposal to the receipt | 1,310 | 6.5 |

The last stage has 0.5 `r` for the proposal, 2 for the fold, 1 for the acceptances, 1 for the signatures, 1.5 to log those, and about 0.25 of waiting for a fold. The certificate follows the last batch's arrival at the leader after 5 `r` instead of 6:
2 for the fold, 1.5 until the followers apply it, and 0.5 each for the seal, the keys and the certificate.

In the overload simulation, at 80 updates of 20,000,000 parameters per second, folds moved 4.0% of the bodies' bytes between sites with 8 ingest nodes, and 3.8% with 48. Folds are paced in time, so a slower arrival
has a larger share: 90 s allow 17 folds of 12 sums, or 7% for 3,000 banks. Two of its known issues passed with this change alone: the throughput on overloaded CPUs, and the cost of a slow site.

`standard_burst.toml` with 1,500 honest banks, so 40 updates per second. The second row also has bodies in memory and the paced log entries:

| Code | Receipt p50, p99, ms | Folds | Service CPU, s |
|---|--:|--:|--:|
| 0.4's folds | 153, 699 | 173 | 48.9 |
| Pipelined, with no least interval (`4d29aa3d`) | 25, 120 | 1,392 | 60.4 |
| With that interval (`244bb67c`), two runs on a busier machine | 49, 2,373; 53, 1,825 | 844; 884 | 74.1; 73.2 |
| 0.4's folds, right after the second of those | 185, 1,343 | 168 | 65.2 |

A fold took 3 ms, so nearly every update had its own, with two log entries. The least interval of 25 ms followed from that. The later runs were short of cores, and the banks' own CPU time was 1.5 times as
long. Their tail is worse than 0.4's, and its cause was not traced; no fold in them took over 0.3 s. The target of 80 ms at 80 updates per second is not shown, and the service needs 12% to 24% more CPU for this small model.

## The real round

On eight machines with a site lost, `ce87074b` had a receipt p99 of 7.6 to 19 s, against 0.55 s for a fold before the burst. The logs show a fold every 2 to 3 s in the burst, of about 250 bodies, on nodes with almost no idle core. They suggest
the four causes below. **No fix has run on those machines**, so none has a measured gain there.

| Cause | Fix |
|---|---|
| The pause counted the addition of the bodies as a fold's cost. That grows with the wait, so a pause of 1 s made the next fold longer too | No pause once 48 bodies wait. Shortening every pause was tried first: with 0.2 s or none, the overload simulation kept 81% and 84% of the peak on overloaded CPUs, instead of 90% |
| A saturated node made a fold of 346 bodies overdue after 3.4 s. Its replacement had to read all of that node's bodies from other sites | The hedge delay is at least the time of those reads |
| When the overdue fold won, the coordinators went on with its replacement, which had more participants | They cancel a job whose base the log has passed |
| Each range of each body was copied out of the store's blocks into a new buffer of 1 MiB | It is added where it lies |

## What remains

| Round trips | Would need |
|---|---|
| 1.5 in a receipt, to log its signatures | Receipts that may differ between two resends. The bank guide promises the same one |
| 1 to 1.5 in both, for the acceptances | Signing a batch [together with its fold](checked-folds.md#not-done) |
| 0.5 in both | Adders that push their sums, which needs the plan on every ingest node |

Folds have no priority over uploads on a node's cores, so they slow down with everything else at saturation.

The close was not streamed further. Unmasking, the audit and the step already use all cores. With four banks of 20,000,000 parameters on four busy cores, the largest process peaked at 843 MB, and the mask sums travel only after the last fold.

Each fold costs a coordinator a pass over the ids of all accepted submissions, three times, and with sizes one over their classes. The pacing counts that as work.
