# An upload stayed on a second slow path

Found by a reading of the code. An upload that had left one slow path stayed on the next, unless that delivered nothing. Its bank could get `body_missing` although the path to a third node was fast.

**Cause.** From its upload alone, the bank cannot tell two slow paths from its own crowded link, on which each move repeats up to a block and slows the other banks too.
Earlier rules that moved more readily [cost most banks of such a link the round](outage-of-a-shared-link-moves-uploads.md).

**Fix.** The upload stays where it is while the bank sends 256 KiB to each of its other nodes in turn, and to one coordinator, with the RPC of `proofgate doctor`. It moves only to a path that has proved fast.

**Rejected.** Moving at the end of a block, where little seems lost. The next node has the blocks only if it is the partner, and a coordinator never is. Both calls would then share a crowded link to the end.

**Cost.** Test transfers take bandwidth of a crowded link. Two alternating runs each, with banks of the command line on a busy machine, in which every bank got its receipt:

| Link | MB sent before | With test transfers from the start | Last receipt before | With them |
|---|---|---|---|---|
| 16 banks on 3.5 Mbit/s, one outage of 5 s | 25.4, 26.9 | 28.1, 29.6 | -9 s, -9 s | -6 s, -4 s |
| 30 banks on 5 Mbit/s | 50.2, 54.9 | 49.6, 54.7 | +2 s, +5 s | 0 s, +2 s |

Times count from the deadline. Because of the first row, the transfers now wait until the rest of the body only just fits at half of `min_upload_rate`.
A node serves a bank 12 test transfers per hour, including those of `doctor`. Beyond that, the upload stays as before.

**Test.** `bank_paths::upload_leaves_a_second_slow_path`.
