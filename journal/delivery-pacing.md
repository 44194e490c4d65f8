# Pacing the delivery

## Problem

In `wide_area.toml` on separate machines, delivery took 4.8 s, although the nodes had sent 80% of the bytes after 2.5 s. In the round after it, the banks'
estimates of the deadline were up to 2.2 s apart, and the real deadline had moved by 1.1 s: Raft had committed no tick for two seconds.

The cause showed in TCP's counters. The 16 nodes retransmitted 150,000 segments to deliver about 260,000. Each node starts 188 streams at once, and their initial
windows alone exceed the queue of its network tunnel. BBR ignores loss, so the overload lasted for the whole delivery. The tail consisted of
streams in retransmission timeouts, and Raft's packets were dropped at the same rate.

## Method

The links of `wide_area.toml`, 3,000 banks of which 3% submit, rounds of 13 s, and an aggregate of 4.3 MB. Times are from publication, over three or four
rounds of one run. The rows are from four different sets of machines. On each, the hypervisor took 10 to 45% of the CPU time of a few machines, so differences
below 0.3 s mean nothing.

| Variant | Half of the banks | 99% | Retransmitted segments | Received | Spread of the next deadline |
|---|---|---|---|---|---|
| No pacing | 2.4 to 2.6 s | 4.3 to 4.6 s | 143,000 to 162,000 | 15.3 to 15.7 GB | 0.3 to 1.4 s |
| Larger probes alone | 2.4 to 2.5 s | 3.9 to 4.2 s | 159,000 to 180,000 | 16.1 to 16.6 GB | 0.1 to 0.9 s |
| 56 streams at a time, no probes | 2.0 to 2.1 s | 4.3 to 4.8 s | 76,000 to 100,000 | 13.0 to 13.3 GB | 0.1 to 1.1 s |
| A fixed 260 MB/s per node | 3.3 to 3.5 s | 3.5 to 3.8 s | 4,000 to 8,000 | 13.0 to 13.4 GB | 0.1 s |
| A limit that follows the written bytes | 2.3 to 2.7 s | 3.7 to 4.0 s | 50,000 to 121,000 | 13.6 to 14.8 GB | 0.1 to 0.9 s |
| A limit that follows the acknowledged bytes, reduced at 5% loss, with larger probes | 2.7 to 2.9 s | 4.1 to 4.2 s | 11,000 to 19,000 | 13.3 to 13.9 GB | 0.1 s |
| The same, reduced at 10% | 2.4 to 2.5 s | 3.9 to 4.1 s | 27,000 to 37,000 | 13.9 to 14.2 GB | 0.2 s |

The chosen threshold is 7%, between the last two rows. In the first of them, one bank machine with 27% of its CPU time stolen set the 99th percentile; the
other 15 had 95% of their banks done after 3.3 to 3.4 s. The gain in turnaround is thus small and uncertain. The certain gains are a tenth of the loss, 2 GB less
traffic, and a control plane that keeps working.

[Alternating runs](wide-area-runs.md) of whole rounds later showed a gain of 0.3 to 0.9 s. A fixed limit did best, but the operator would have to know each link.

## Failures

- **The host's counters.** `/proc/net/snmp` needs no unsafe code, but the tunnel is itself TCP, with 40 times as many segments. It showed 1 to 2% loss, and the limit never
  engaged. Each connection now reports its own `TCP_INFO`, which also caps what one hostile bank can contribute.
- **Starting without a limit.** A node wrote 400 MB into socket and HTTP/2 buffers in the first 100 ms, before any signal could arrive.
- **Following the written bytes.** Buffers accept any rate for a while, so the limit rose to 600 to 1,400 MB/s on links of 350.
- **Reducing during the ramp.** With 15% loss on the paths, every round began with a reduction to a peak that had not been reached yet, and after 20 rounds a tenth of the
  link was in use. A fluid model in the unit tests found this. Loss now counts only once the average has stopped rising.
- **A wrong guess:** unequal nodes. They do differ by a factor of 2, but the spread among the banks of one node was larger than that between nodes.

## Not built

Assigning banks by each node's learned limit would help from the second round on. Probes already move load away from a slow node, but only late in a delivery.
