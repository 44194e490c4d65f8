# An upload stays on a second slow path

**Open.** Found by a reading of the code. An upload that has left one slow path stays on the next, unless that delivers nothing. Its bank can get `body_missing` although the path to a third node is fast.

**Cause.** The bank cannot tell two slow paths from its own crowded link, on which each move repeats up to a block and slows the other banks too.
Earlier rules that moved more readily [cost most banks of such a link the round](outage-of-a-shared-link-moves-uploads.md).

**Not tried.** Measuring a further path without leaving the current one.

**Test.** `upload_flow::tests::known_issue_second_slow_path_is_left`. A fault test with slow paths to all ingest nodes showed it in three of three runs. It was not kept, since one late status would move the upload.
