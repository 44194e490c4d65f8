# An upload stayed on a second slow path

Found by a reading of the code. An upload that had left one slow path stayed on the next, unless that delivered nothing. Its bank could get `body_missing` although the path to a third node was fast.

**Cause.** The bank cannot tell two slow paths from its own crowded link, on which each move repeats up to a block and slows the other banks too.
Earlier rules that moved more readily [cost most banks of such a link the round](outage-of-a-shared-link-moves-uploads.md).

**Tried and reverted** (8c282ab). The upload stayed where it was while the bank sent a test transfer of 256 KiB to each other node, and moved only to a path that proved fast. That fixed this case.
But a model tester put 12 banks on one link of 5 or 7 Mbit/s, without any fault: 18 of 60 submissions got `body_missing`, against none of 72 before. Every such bank sends test transfers,
whose bytes displace bodies and do not count as a congestion. With 16 banks on 3.5 Mbit/s, they had added 10% to the bytes sent.

**Fix.** The upload leaves up to three slow paths, within [a budget of repeated bytes](../resumable-upload.md) that grows only if the body would otherwise be refused.

**Cost.** A bank whose own link is far too slow for the upload limit repeats more than before. An upload stays on a fourth slow path while that delivers bytes.

**Tests.** `every_slow_path_is_left_in_time_for_the_upload_limit` and `slow_link_of_the_bank_repeats_little_*` in `resumable_upload`, and `bank_paths::upload_leaves_a_second_path_that_is_too_slow`.
