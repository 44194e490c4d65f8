# An outage of a shared link moves uploads

Found by a model tester. 16 banks shared 3.5 Mbit/s, and needed 43 s of a round of 60 s. After one outage of 5 s, most got `body_missing`. Banks of 0.3 all got receipts, against the same nodes.

**Cause.** Two rules that 0.3 lacks moved uploads to other nodes: `TooSlow`, for a rate that would miss the body window, and `Blocked`, for a call that had delivered nothing. Each move repeats
up to one block, which on a shared link slows the other banks too. Disabling each rule showed that `TooSlow` cost most.

**Fix.** `Blocked` is removed, which reopened [upload-stays-on-a-black-hole.md](upload-stays-on-a-black-hole.md). A pause replaces the connection as in 0.3, but its timeout grows to 32 s instead of 4 s.
Only the first call of an upload can be too slow, and only if twice its rate would miss the window, instead of 1.25 times.

| Library, on a busy machine | Receipts of 16 | MB | Receipts of 30 banks on 3 Mbit/s, without an outage |
|---|---|---|---|
| Before | 1, 3, 16, 16 | 25.4 to 28.8 | 1 |
| Without `Blocked` | 11, 16 | 27.7, 28.1 | |
| Without `TooSlow` | 16, 16 | 23.8, 24.5 | 8 |
| Without both | 16, 16 | 22.5, 22.7 | 15 |
| Without both, and with the timeouts of 0.3 | 16, 16 | 22.1, 22.2 | 25 |
| The fix | 16, 16, 16, 16 | 22.3 to 23.4 | 10, 20 |
| 0.3 | 16, 16 | 22.1, 24.5 | 12, 12 |

With the fix, 30 banks on 5 Mbit/s all had receipts after 62 s, in both runs.

**Test.** None reproduces it: it needs TCP connections that compete on a shaped link, and even there half of the runs passed. `resumable_upload::tests` bound the repeated bytes.

**Cost.** An upload stays on a slow path that has over half the needed rate, as in 0.3. The restriction to the first call was [lifted later](restarted-node-discards-uploads.md#a-slow-path-to-the-partner).
