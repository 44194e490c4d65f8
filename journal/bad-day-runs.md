# The bad day on eight machines

## The question

With release 0.4, `bad_day.toml` took 61 to 98 s on eight 4-core machines with disks of 125 MiB/s. Admission, bodies in memory and checked folds were all built on a few cores of one machine.

Do they remove that collapse, each by how much, and what is the next limit? One machine cannot say: the banks alone need 128 cores, and the suspects are the machines' own disks, links and first touch of memory.
The protocol should not be frozen before this is known. The smallest cluster that runs the workload is the eight service machines and sixteen 8-core machines for the banks.

## Method

Each site has two 4-core machines with 16 GiB and AVX-512: one with a coordinator and an ingest node, and one with a verifier and an ingest node. Their disks are capped at 125 MiB/s, and sites are 20 ms apart. Sixteen 8-core machines
simulate the banks, with real and distinct proofs: two for the links of 25 Mbit/s, eight for 100 and six for 1,000. The builds are ordinary release builds with default settings, and follow the
[recipe for several machines](../docs/simulation.md#across-machines). A script on each service machine polls its coordinator's metrics, and kills the leader's site 27 to 28 s before the deadline.

Traffic runs through tunnels with an MTU of 60,000, which take about 1.3 cores of each service machine in the burst. The machines share their hosts, and lost up to 0.5 cores to that. Release 0.4 was not run beside these builds.

## Results

Each row is one round. In every published one, all 2,970 honest banks and no cheater were in the aggregate. The checker found no violation in the two runs of `ce87074b`. Their disks and logs were scanned for plain updates afterwards, with no match;
that covers no body, since none was on a disk.

| Build | Condition | Receipt p99, s | Published, s | Turnaround, s | Of which after the last body, s |
|---|---|--:|--:|--:|--:|
| `bench floor` | No site lost | 2.5 | 1.4 | 3.85 | 2.4 |
| `d808868c`: admission, the detector and checked folds, with bodies still synced | No site lost | 19.6 | 11.6 | 13.5 | |
| | The leader's site is lost | | Never | | |
| `ce87074b`: bodies in memory | No site lost; three machines profiled | 4.9 | 2.3 | 4.4 | 3.1 |
| | The leader's site is lost | 9.0 | 2.5 | **4.3** | 2.7 |
| | The next round | 7.6 | 3.7 | 5.7 | 2.8 |
| The same, with each stage traced | The leader's site is lost in round 1 | 19.1 | 4.2 | **6.0** | 3.5 |
| | The next round | 10.3 | 3.3 | 5.7 | 3.8 |

The target with a site lost is 5 s, and 4 s for the receipts. One of four such rounds met the first, and none the second. Without a loss, the targets of 4.2 s (1.1 times the floor) and 2.6 s are missed too.

**Flow control alone did not remove the collapse.** With bodies still synced, folds were overdue at many holders, and banks moved between nodes and to the coordinators. The six remaining machines stored 48 GB for 35 GB of copies, which filled their
8 GB disks, and the run was ended. Even without a loss, that build was slower than the 7.4 s that 0.4 once took on other machines.

With bodies in memory, banks sent 1.00 times their bodies in the round of the first loss, and nothing was spilled. An ingest node held 5.8 GB, and a coordinator under 0.6 GB. Two coordinators each synced 1.8 GB of folds and 0.1 GB of log in three rounds,
so four sync about 2.6 GB per round.

## Where a receipt's time goes

These are means in the traced run, in seconds, by the time at which the bank sent.

| Stage | Before the burst | Burst, first 18 s after the loss | Burst of the next round |
|---|--:|--:|--:|
| Upload and copy | 0.6-0.8 | 0.9-2.7 | 1.0-1.2 |
| Verification | 0.2 | 0.3-0.4 | 0.3 |
| Claims and the batch's commit | 0.1 | 0.6-2.8 | 0.5-0.7 |
| **Fold and signatures** | 0.5-0.9 | **7.8-12.8** | **2.6-5.7** |

So the folds fall behind the uploads, although they should go first. The machines with a coordinator had 0.15 to 0.85 idle cores, and those with a verifier 1.5 to 2.1; both get the same share of the bodies.
After the loss, eleven folds were overdue at a holder that was up, one of them with 346 bodies, and `unreachable_from_banks` was raised falsely. A profile of the leader's machine shows no single hot spot: the projection and the expansion of masks lead, with about 12% together.

What to try, in order:

1. Admission does not see the backlog of folds. Count an upload until its fold, or give the folds' threads and transfers priority over uploads and mask sums.
2. Place fewer bodies on a node whose machine is busy. The detector only reacts to a node that is much slower than the others.
3. A fold that restarts after an overdue holder takes all waiting bodies at once. Bound it, so that receipts keep flowing.
4. Verification takes 0.17 s on an idle verifier, and delivery 1.9 to 2.4 s.

## The second question

Do the four fixes of [pipelined-folds.md](pipelined-folds.md#the-real-round) bring the receipts to 4 s, and if not, what do the folds wait for? Is the delivery limited by the service or by the simulated banks?
One machine has neither the tunnels' cost nor a machine that a coordinator and an ingest node saturate together. The cluster is the same.

These hosts were busy: three of the six surviving machines lost 1 to 2 of their 4 cores to other tenants. That made the run an unplanned test of slow nodes, which the service failed. The build is `9bc118fd`.

| Condition | Receipt p99, s | Turnaround, s |
|---|--:|--:|
| No site lost; the logs of two coordinators were not kept | Not recorded | 5.5 |
| The leader's site is lost | 23.0 | **19.0** |
| The next round | 30.5 | **28.9** |

Every honest bank was in, and no cheater. Receipts no longer waited for folds, but for their admission:

- The detector ejected a slower node. The ring changed, so nodes tested new paths during the burst, and compared the results with tests from before it. All six nodes were ejected at some time, up to three at once, which put the coordinators into the ring.
  Each of those then mapped 5.6 GB for bodies.
- Up to 321 banks waited at one node while others had no queue.
- Copies went to any site, so a fold had six pairs of sites, and moved about 200 MB. That was a fifth of all traffic, and a fold took 0.55 s on idle machines.

[unequal-nodes.md](unequal-nodes.md) has the fixes. The delivery was limited by the machines with two nodes, which served two shares.

## The third question

Do referrals, paired sites and the limit on ejections hold the throughput on machines of unequal speed? Which step of a fold takes its 0.5 to 1.4 s, and does a lower CPU priority for uploads shorten it?

The build is `e4a2516b` with those fixes, without LTO across crates, and with a trace of each fold. The banks' machines delayed what they sent by the whole round trip. These hosts were quieter, with 0 to 1.3 cores lost, so
**the table does not isolate the fixes**.

| Condition | Receipt p99, s | Published, s | Turnaround, s | A fold in the burst, s | Service CPU per update, ms |
|---|--:|--:|--:|--:|--:|
| No site lost; two coordinators' logs were not kept | Under 3.9 | 2.3 | 3.6 | 0.11-0.25 | |
| The leader's site is lost | 4.5 | 2.4 | **3.7** | 0.2-0.6 | 153, with the mapping of memory |
| The next round | 4.5 | 2.4 | **4.6** | 0.3-0.9 | 127 |

No body went to a coordinator, and no alarm was raised. With two pairs of sites, a fold is two round trips and the transfer. With three sites it needs all three coordinators and three pairs, and its calls take 0.09 s at the median and 0.22 s at the 90th percentile;
adding the bodies takes under 0.03 s of that. So the folds wait for the tunnels and for stolen cores, and a lower priority for uploads was not tried.

Two runs were lost to the script, which also killed the next leader, since the round's clock stops without one.

## The fourth question

What do the later changes to the coordinators' CPU and the delivery gain on these machines, and what is the CPU per update at 80 per second beside release 0.4's? On 32 cores, 0.4 does not finish `real_round_local.toml`.

These hosts were busy again: the coordinators' machines lost 0.2 to 1.7 cores, and had 0.2 to 0.9 idle. The runs are in their order, on the same machines. Release 0.4 has today's simulator options and LTO across crates, which the other two builds lack.

| Build | Condition | Receipt p99, s | Turnaround, s | CPU per update, ms: ingest + coordinators + verifiers |
|---|---|--:|--:|--:|
| `c67618df` | First round; **invalid** | 5.0 | 3.9 | 96 + 78 + 19 |
| | Second round | 4.5 | 4.2 | 84 + 74 + 18 = **175** |
| | The leader's site is lost | 8.8 | **6.1** | 86 + 77 + 18 |
| 0.4 | First round | 23.0 | 14.6 | 86 + 81 + 19 |
| | Second round | 14.3 | 14.1 | 86 + 76 + 21 = **183** |
| That of the third question | First round | 6.5 | 4.8 | 107 + 89 + 21 |
| | The leader's site is lost | 9.7 | 6.0 | 98 + 88 + 23 |
| `c67618df` | First round | 9.0 | 5.2 | 99 + 87 + 22 |
| | The leader's site is lost; **invalid** | 8.9 | | 96 + 80 + 22 |

The CPU time is that of the nodes' processes from the first upload until 8 s after the deadline.

- **The CPU per update is that of 0.4, and the target was 0.4 times.** What the disks no longer cost, the second site's sums and the more frequent folds do; 0.4 was behind with its folds, and so ran few. No profile confirms that division.
- The hosts matter more than the later changes: one build took 127 ms on the earlier machines and 208 ms on these. The two builds cannot be told apart here, nor could the delivery's faster ramp.
- In each invalid round, one machine for banks lost 5 of its 8 cores, and its banks started up to 5 and 16 s late. In the first, 11 of them were `late`. The checker blames the service for three, since they had also waited 1.6 s for the round.
  In the second, five banks that sent 3 to 4 s after the deadline had no recorded answer when the service was stopped, 13 s later. Whether their machine or the service caused that is not known.
- The leader resigned as slow once in each of two runs, without a fault. No disk was scanned for plain updates in any run of the last three questions.

What to try next: folds outside the burst cost as much as those in it, for a sixth of the bodies. Pairs of sites dissolve when copies lag by 0.1 s, which is when folds should be cheapest. And a machine with a coordinator gets as many copies as one with a verifier.
