# Round trip minimum outlives its path

Found by a model tester. After the round trip between sites rose to 380 ms, every deadline was extended by a whole round duration, for minutes.

**Cause.** The minimum covered 600 heartbeats, which is up to 12 minutes in a quiet or distant cluster. The flush at the deadline timed out before any answer could arrive.

**Fix.** Samples expire by age: after 15 s for the timeouts, and after 10 minutes for the baseline of a coordinator's delay.

**Test.** `timeouts::tests::filter_ignores_queueing_*`.

**Cost.** A queue that never drains for 15 s lengthens the timeouts, up to those of 500 ms.
