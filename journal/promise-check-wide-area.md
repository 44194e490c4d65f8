# Check of the promises on slow links and with lost sites

This is a check by a model that had written none of the code. It found one bug, and wrote its fix, which nobody else has reviewed.

## Promises

| Promise | Check of the history checker |
|---|---|
| Only proven, committed updates reach the model | `only_proven_updates` |
| A receipt is on a majority and survives; no log is discarded | `receipts_survive`, `majority_required` |
| Each receipted update counts once, also with the compact step and after its bank has exited | `exactly_once`, `one_acceptance_per_bank` |
| An aborted round applies nothing, and has a listed cause | `aborts_apply_nothing`, `aborts_justified` |
| Models are in round order, with one hash, however they are delivered | `strict_order`, `one_hash_per_round` |
| Every submission gets a receipt or its reason | `every_submission_answered`, `right_refusal_reason` |
| Without a majority, rounds stall | `majority_required` |
| An honest on-time bank is included; its upload resumes after a failure | `honest_banks_included` |
| No plain update is stored | `no_plain_update_stored` |
| A resend gets the same answer | Only for receipts. A script compared the refusals too |
| `status --round` and `--bank` say what became of a bank | None. A script polled them during each run, and compared them with the banks' answers |
| Extensions and waits are bounded; alarms name real conditions | None. Read from the reports and the logs |

## Workloads

Each has 12 kinds of cheating or deviating banks, and slow, disconnecting, flooding, interrupted (8%), abandoning (4%) and exiting banks. C and E also have trickling
banks. Three links, from 1 to 1,000 Mbit/s and with round trips of 20 to 250 ms, cover 80 to 90% of the banks. Faults start between 9 s before and 3 s after the deadline.

| | Coordinators, ingest nodes | Banks x coordinates | Step | Faults |
|---|---|---|---|---|
| A | 4, 8 | 80 x 300,000 | 4 bits | A site killed, cut off, paused, wiped, rolled back |
| B | 3, 6 | 60 x 250,000 | Exact | The leader, ingest nodes and a site stutter or are throttled |
| C | 7, 0 | 600 x 4,096 | Exact | 3 followers paused; the leader wiped and 2 followers rolled back; a majority cut off and all verifiers killed; 2 stutter and the leader is killed |
| D | 5, 5 | 300 x 20,000 | 2 bits | Two sites lost; all coordinators killed; 2 ingest nodes wiped and the leader rolled back; a follower throttled and the leader paused |
| E | 6, 0 | 60 x 200,000 | 8 bits | Two coordinators wiped, killed, throttled, paused or cut off at a time; all verifiers paused; the leader rolled back |
| F | 4, 0 | 1,000 x 4,096, in a spike | Exact | A site killed, paused or cut off; the leader stutters, or is throttled to 5 Mbit/s |
| G | 4, 4 | 30 x 2,000,000 | 4 bits | A site killed or cut off; an ingest node throttled and the leader killed |
| H | 3, 3 | 100 x 100,000 | 3 bits | All ingest nodes wiped or paused; sites lost after the deadline; a majority killed |
| J | 7, 0 | 400 x 4,096 | Exact | 3 followers paused through two deadlines |
| K | 5, 5 | 200 x 60,000 | 5 bits | Two sites paused; the leader's site throttled; 2 ingest nodes paused |

C is `workloads/mixed_seven_coordinators.toml`, and F is `workloads/mixed_site_faults.toml`.

## The bug: a bank that failed over counted as silent

A to H first ran on a build from before d4dfa69. Six passed. C and F refused 44 honest on-time banks as `body_missing`:

| Round | Fault | Refused |
|---|---|---|
| C 1 | 3 of 7 coordinators paused, 2 s before the deadline | 10 of 537 |
| F 2 | 1 of 4 sites paused, 0.6 s before the deadline | 9 of 900 |
| F 5 | The leader throttled | 25 of 900 |

The leader's log listed such banks as silent. Traces of the client, from later runs of the same faults, show why. A bank waits 2 s for a paused coordinator,
and starts again if its calls move or its connection breaks. Under a throttled leader, the other nodes turn it away because they do not reach the leader.
The leader sees none of this. Banks took up to 5 s to reach a working node, and the silence timeout was 3 s. The asserted relation between the
timeouts covered one silent coordinator and one attempt. So the cause is in the timeouts, and not in the machine's load.

| Option | Result |
|---|---|
| A small body gets its whole window once any node is suspect or overloaded | No bank was refused in 7 runs of one round. But a bank with a large body was also unseen for seconds, and one late heartbeat would delay a healthy round |
| After a failure, silence counts only once 4 s of the window have passed | The window pauses while a node is suspect, so a flapping node stretched the wait to 14 s in a test of the core |
| **After a failure, the silence timeout is 6 s** | Chosen, in d4dfa69. Its fault test fails without it |

A round with both a failure and an abandoned upload pays for this. In A, B, D, E, G and H, the time to publication rose by up to 3.3 s, and in 10 of their 25 rounds
by less than 0.3 s (one run each, on a shared machine). `abandoned_uploads` has a turnaround of 0.4 s with the fix, and `dead_follower` of 0.1 s.
Two tests of the core expected the 3 s after a failure. They now expect 6 s or the end of the window.

## Results with the fix

Each workload and seed ran once, on a release build with the service code of d4dfa69. The machine had 32 cores and a load average of 35 to 70.
The random seeds ran eight at a time on 8 of its cores. All data directories were in memory.

| Runs | Valid | Faults | Published rounds | Their honest banks | Violations | Slowest publication |
|---|---|---|---|---|---|---|
| The ten workloads | 10 | 53 | 39 | 10,124 of 10,124 | 0 | 12.8 s |
| `--random` 910001 to 910169 | 169 | 416 | 417 | 10,357 of 10,357 | 0 | 13.2 s |

Another 4 rounds were aborted for too few participants. No cheater had a receipt, no answer changed on a resend, and no node exited. All 25,736 model reads
had the certified hash. The longest extension in the ten workloads was 5.2 s, and no run raised `round_stalled`.

## Other findings, not fixed

- **`bodies_lost` can be a false alarm.** A leader that was cut off, throttled or paused hears no holder, and raises it although the other nodes have the bodies.
  This happened in A, C, D, F, G and K, whose rounds were all published. The alarm stays for 15 minutes.
- **`status --round` and `--bank` can be stale.** Of 23,451 outcomes, 30 differed from the bank's answer. For 26, a coordinator that had just been resumed still showed
  a published round as open, and one more named a receipted bank as `accepted` after publication. The other three showed a `late` bank as `absent`; that refusal is in no log entry,
  and is copied later.

## Not checked

Separate machines, packet loss, slow `fsync` and power loss; 3,000 banks, and so the fix's cost in `wide_area_site_loss`; changes of the committee, eviction and lying
nodes; the reports of [evaluation.md](../docs/evaluation.md); the pacing of delivery, which loopback connections skip; the rule that one set is unmasked per round.
A bank can still be unseen for longer than the timeout, for example if its connections keep breaking while it calls a node that was lost earlier. No run showed that.
