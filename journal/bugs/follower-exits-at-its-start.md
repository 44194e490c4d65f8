# A follower exited if its store was down at its start

- **Found by:** a model tester.
- **How it showed:** `archive --follow` exited with 1 after 0.6 s.
- **Cause:** It opened the archive outside the loop that retries. One task that could not be opened also kept every new one from starting.
- **Fix:** Each task opens its archive in a loop of its own. A wrong location or missing credentials still fail at once.
- **Test:** `followers::follower_outlasts_a_store_that_is_down_at_its_start`.
- **Cost:** None.
