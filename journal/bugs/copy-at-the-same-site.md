# Copy at the same site

Found by a model tester. With one link between ingest nodes cut, banks uploaded again and again without an answer.

**Cause.** Another site was only preferred for the copy, while the log requires it. The leader and the guard of `drain` also counted nodes, not sites.

**Fix.** The last copy must be at another site, with coordinators as the last resort, and all three checks count sites.

**Test.** `cut_links::ingest_nodes_that_reach_no_other_site_*`.

**Cost.** A coordinator gets a copy when every other partner stalls.
