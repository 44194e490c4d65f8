# Saturated CPUs repeated verdicts, claims and headers

- **Found by:** the overload matrix, and a model reviewer.
- **How it showed:** Throughput fell to 29 to 65% of its peak.
- **Cause:** Fixed timeouts took a queue for a failure, and the leader logged every hedge of a header.
- **Fix:** [Timeouts that follow the worker's progress, and one entry per header](../repeated-work.md).
- **Tests:** Those of `decision::progress`, `leases_last_longer_only_while_most_sites_are_slow`, `header_that_several_coordinators_propose_is_logged_once`, `batches::header_that_every_follower_proposes_is_in_the_log_once`.
