# Delivering the model

## Problem

Turnaround ends when 99% of banks hold the verified model. At 2,000,000 coordinates, 3,000 banks fetch 8 MB each: 24 GB, which is
19 s on one 10 Gbit/s link. At 4,096 coordinates the model is 16 KB, and the cost is round trips.

## Options

| Option | Bytes per bank at 2M | Bank's work | Verdict |
|---|---|---|---|
| Model inline with the certificate | - | One hash | Used up to 64 KiB: no call follows the certificate |
| Download the model | 8.0 MB | One hash | Fallback, and `model_delivery = "download"` |
| Download the packed aggregate, repeat the server step | 3.0 to 6.5 MB | Two hashes, unpacking, the step | Default |
| Send float16 weights | 4.0 MB | One hash | Not built: the bank could not check the certified hash |

The server step is deterministic, so the bank checks the derived model and optimizer state against the certificate's two hashes.
A bank that lacks the previous model or optimizer state downloads the model, and fetches the optimizer state in the background
for the next round. The aggregate is used only if it is smaller than the model.

The aggregate is packed in blocks of 256 at the smallest width. These sizes are computed from that rule on Gaussian sums, not
measured on a cluster:

| Updates | Bits per coordinate | MB | Model / aggregate |
|---|---|---|---|
| 30 independent, 16 bits (2,828 steps RMS) | 17.0 | 4.26 | 1.9 |
| 3,000 independent, 16 bits | 20.2 | 5.05 | 1.6 |
| 3,000 equal, 16 bits | 26.0 | 6.51 | 1.2 |
| 3,000 independent, 8 bits (8 steps RMS) | 12.0 | 3.01 | 2.7 |
| 3,000 equal, 8 bits | 17.8 | 4.46 | 1.8 |

So the gain is below 2 at 16 bits. More ingest nodes or fewer bits are the larger levers.

## Measurement

`proofgate simulate`, with and without `--download-model`, alternately, at commit 04f16e8: 30 bank processes, 2,000,000 coordinates,
FedAvg, one 32-core machine with a load average of 90 to 310. The capped runs share one 1 Gbit/s loopback (`tc tbf`) in a network
namespace. Each figure is `turnaround_s - deadline_to_publish_s`.

| Link | Derive | Download |
|---|---|---|
| 1 Gbit/s in total | 1.13, 1.07, 1.19 s | 2.04, 2.13, 1.98 s |
| Uncapped loopback | 0.18, 0.16, 0.33 s | 0.19, 0.34, 0.28 s |

The simulator marked the third pair of each row invalid, at a load average of 300; every bank was in the aggregate and no promise was
broken. The capped link needs 1.02 s and 1.92 s for the bytes alone, so both ways run near its limit, and deriving gains 1.8x. Without
a cap, the difference is within the noise. 3,000 banks were not measured here.

## Waiting for the certificate

- A poll that ends at the deadline would have every bank reconnect its call just as the round is published. The poll ends 0.8 to
  1.2 s after the deadline instead, and a second coordinator is asked 200 ms after that. With 30 banks and the leader paused, a
  follower paused, or the leader cut off 1 s before the deadline, turnaround exceeded publication by 66, 82 and 71 ms (one run each).
- Nothing is written to disk between the certificate and the model. The saved submission is removed, and the receipt is synced, when
  the bank asks for its next round.
- A mistake: a poll for a round that had already ended returned at once, so each bank polled a paused cluster ten times a second. The
  poll now names the first round that has not ended.

## Memory

Banks in one process share one copy of each model and optimizer state, looked up by hash after each bank has verified its own. A body
above 256 KiB stays on disk until a node asks for it, so 3,000 prepared submissions do not hold 24 GB.
