# A round does not end if every site's link is too thin

**Open.** Found by a model tester. With 6 Mbit/s at every site, a round had not ended after 270 to 360 s, in three of three runs. 0.3 stalls too, and 50 Mbit/s passes.

**Cause.** The timeouts of the folds start again with each new leader. No fix has been tried, and there is no test.
