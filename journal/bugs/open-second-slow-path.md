# An upload stays on a second slow path

**Open.** Found by a reading of the code. An upload that has left one slow path stays on the next, unless that delivers nothing. Its bank can get `body_missing` although the path to a third node is fast.

**Cause.** The bank cannot tell two slow paths from its own crowded link, on which each move repeats up to a block and slows the other banks too.
Earlier rules that moved more readily [cost most banks of such a link the round](outage-of-a-shared-link-moves-uploads.md).

**Tried and reverted** (8c282ab). The upload stayed where it was while the bank sent a test transfer of 256 KiB to each other node, and moved only to a path that proved fast. That fixed this case.
But a model tester put 12 banks on one link of 5 or 7 Mbit/s, without any fault: 18 of 60 submissions got `body_missing`, against none of 72 before. Every such bank sends test transfers,
whose bytes displace bodies and do not count as a congestion. With 16 banks on 3.5 Mbit/s, they had added 10% to the bytes sent.
In one run of short rounds, the bank was also refused again in round 26, probably at the hourly limit on test transfers.

**Rejected.** Moving at the end of a block, where little seems lost. The next node has the blocks only if it is the partner. Otherwise both calls would share a crowded link to the end.

**Test.** `upload_flow::tests::known_issue_second_slow_path_is_left`. A fault test with slow paths to all ingest nodes showed it in three of three runs. It was not kept, since one late status would move the upload.
