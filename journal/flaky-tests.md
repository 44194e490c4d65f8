# Flaky tests

CI failed once in `paused_key_holder_delays_no_decision_until_it_returns`, and three other fault tests had each failed once on a loaded machine.

## What reproduced them

Each test ran in a process of its own, in random order, on machines with 8 cores.

| Load | Result |
|---|---|
| 8 to 20 tests at once, at a load average of 20 to 170 | No failure in the first 5,000 runs |
| 24 of the suspected tests at once, at a load average of 300 | 4 failures in about 220 runs |
| 10 of the suspected tests, and 16 busy processes of a higher priority in bursts of up to 2 s | 12 failures in 331 runs |
| 8 tests that share 1,000 disk operations per second | 2 simulations were invalid, because a bank started over 1 s late |

A steady load slows all nodes alike. Bursts make one node late, which starts fallback verifiers and moves uploads.

## Causes

- **The paused key holder.** The test paused one fixed follower, and the holders ask in random order. It now pauses the first follower that is asked. The leader lacks half of the keys, so there always is one.
- **The faulty verifier of a holder** sometimes got no proof. The first guess was that the holder counted as slow and took no body. With every body uploaded to that holder, 11 runs still failed. When verifiers start late, the holder starts a fallback verifier, whose polls precede the test's. The test now disables it.
- **The refused upload** could last less than the second that a sample needs. Starting the clock after 10% of the body left a rarer failure. Its probable cause is a change of node, after which the bank sends bytes again and measures a higher rate. The test now compares the sample with the rate of the link.
- **The bank that polls** waited for the remaining time to fall, in a round of 1 s. A coordinator extrapolates a stopped clock, so after a slow proof that time was already 0. The test now polls from the start, and waits for the close.
- **A replacement of a coordinator** failed because of a bug. An operator read the committee, and then waited for a majority of it. If the replaced member stopped at that moment and another was down, the command ran into its timeout. The read now follows a change of the committee.
- **The replacement of every founder** was refused 1.4 s after an election, because too few voters counted as up. Heartbeats in a quiet cluster are 800 ms apart, so a new leader may not have heard from a node yet. Such a refusal now waits until the leader has led for 3 s.
- **The tests of `doctor` and of the metrics** waited for one coordinator's view, and then asserted on another's, which those 800 ms made older. They now wait for every coordinator.
- **A list of PyTorch arrays** was refused whenever the 4 random values of a running mean were all positive. That was a bug too, since every mean after a ReLU is positive. The Python tests now seed their generators.
- **The Python test of arrival orders** made 8 submissions in sequence within a round of 6 s. It now stops round time with a failpoint.
- **The Python tests of statistics and of metrics** missed rounds of 4 s at a load average of 150, and one then waited forever. They now stop round time too, and the other tests' rounds last 6 s.
- **`large_body_without_a_logged_header_is_not_stored`** timed out once. It read its upload targets once, and a node that has left the placement only asks for a retry. It now reads them for each attempt.
  That cause is by reading: the failure was not reproduced.

Five tests had been loosened to pass on one attempt of several. The two of hedging now count the steps of their own runtime, so a delay of the machine does not count, and they run
once. The three of extensions repeat a round only if a probe thread measured a delay of the machine in it.

## Pauses instead of load

Bursts of load on three cores reproduced none of three later failures in 17 runs. Stopping random processes of a test for 0.2 to 2.5 s did. Other failures came from runs at load averages of 130 to 280.

- **The refused upload** failed in 4 of 4 such runs. Its link went down for good after one body's length, which a delayed round reached, and it compared the sample with the elapsed time, although a sample
  omits silences. The link itself is now slow, and half of its time for the body must be in the lead time. Two attempts failed. With the link cut after a tenth of the body, no byte was confirmed in 4 of 14 runs.
  With only `upload_duration`, the bank got a receipt in 6 of 12, probably since only its first upload is paced.
- **`doctor`** listed three nodes of four, because coordinators do not name an ingest node whose heartbeat is late. The test repeats the command until they do.
- **The small body behind two unreachable coordinators** sent its header against a real deadline of 2 s. Round time now starts when the header has its answer.
- **The replacement of every founder** and the training controls missed rounds of 5 s. That cause is by reading. The operations tests and the Python tests now stop round time until their banks have submitted.
- **The decision with many false findings** had a limit of 3 s of real time. It is now CPU time.
- **The example with an attacker** once learned nothing at a load average of 400, probably since its banks missed rounds of 3 s. They now last 20 s, and the test names a missed update.
- **A cluster that was starting** at that load confirmed no leader for 120 s. It was not reproduced, and nothing was changed.
- **The stored clusters of earlier releases** have fixed ports, which lay in the range of every other cluster. New clusters use another range.
- **The wait that names a late verifier** stopped the verifiers after their start, when they were already in a poll for work, so the round could be sealed. They are now stopped before it.
- **The uploads that fall silent together** used the placement of the cluster's first moments, which names coordinators. Those refused the calls, and the links went down before three banks had reached one node.
  The banks now wait for the placement on ingest nodes. It failed in 3 of 16 parallel runs before, and in none of 48 after.
  One more failure, with five suites at once, followed a leader's resignation during the outage. By reading, a new leader does not inherit a shared outage, and detects only those of the last 3 s. That was [a bug](bugs/shared-outage-and-a-new-leader.md).
- **The upload that resumes after a loss of its upstream** once sent 165% of its body, for an unknown cause. At a load average over 300 it sent 176 to 189% in 3 of 22 runs, because nodes that were slow or had lost
  the leader sent it elsewhere. It passed 48 runs at a load average of 90. Stopping random processes failed none of 16 runs, and stopping only ingest nodes one of 16, with 184% after a stop of 1.5 s.
  A bank that leaves a silent node repeats a second of bytes and up to a block, which are 43% and 22% of this body. The test is unchanged, and can still fail after such a stop.
- **The repeated update after an eviction** was a bug of the signer's record.

The rolling restart, the simulations, the examples, the demo and the fault tests of deadlines keep real time, since that is what they test. They can fail on a machine that is far overloaded.
`eviction_under_load` runs alone at the end of CI, with 25 evictions. It passed 25 evictions at load averages of 120 to 310. In an earlier run at 230, two of its clusters aborted the round after the eviction, with the
banks that had joined refused as late, and two answered after more than 10 s. Whether the load alone caused that is not known.
Five clusters on three cores, beside a build, aborted that round again: a bank's header took over 2 s, in a round of 1.5 s. One cluster at a time on the same cores passed 12 of 12 evictions.

The test of one hostile bank's delay had a failpoint that showed every node as healthy. Only a slow node or a late tick extends that delay, so the failpoint is deleted, and the test runs alone.
Its limit is 10.5 s. Eight runs beside a build on three cores measured 5.5 s, and four with random stops up to 8.8 s.

`replaced_coordinator_with_an_empty_log_exits_after_earlier_replacements` failed once at a load average of about 50, and passed three further runs. The leader resigned during the second replacement, and the leaver then never exited.
The test makes nodes ignore the peers' denials, which the leaver kept receiving. A leaver that has missed the entry of its replacement has no other way to learn of it: one that was stopped meanwhile ran for 40 s under that failpoint, and exited once it was disarmed. The test is [unchanged](changed-fault-tests.md#a-leaver-that-ignored-its-denials), and can still fail for this.
The crash tests of `committee_changes.rs` also wait for a leaver's exit under that failpoint, and are unchanged.

`pause_of_all_ranks_changes_no_sender` failed once in CI, beside two builds and at a load average of about 35 on 8 cores. No other rank sent a quarter of the body, but the four sent 1,349,317, 131,324, 145,069 and 132,318 bytes, over the limit of 1.5 bodies.
It passed 12 further runs, four at a time on two busy cores. The cause is unknown, and the test is unchanged.
