# Replaced folds shared the link that had made them late

- **Found by:** runs at 20,000,000 parameters, and a tester (a model), who reduced them to `workloads/large_sums_on_thin_links.toml`. A review by a model found the last three causes.
- **How it showed:** Three banks took 60 to 113 s where 24 s suffice. At full size, a coordinator took 3.8 GB.
- **Cause:** A coordinator blamed its own site's node for its own full link, and each replacement added load. The coordinators kept twelve jobs, among them the larger rivals of a round's first fold. Sums from other nodes had no memory limit, and ran on without a caller. A poll that timed out counted as a failed fold.
- **Fix:** The leader calls a fold overdue only if another could be faster, starts one rival, and names the plans that it gives up. A computation ends with its last caller, and sums share a budget in bytes. Only a coordinator's own report fails a fold. See [late-folds.md](../late-folds.md).
- **Tests:** `limits::large_sums_on_thin_links_of_coordinators_repeat_no_work`, `late_fold_is_overdue_only_if_one_site_delays_it_or_nothing_arrives_for_long`, `failed_polls_discard_no_fold`, `coordinator_cancels_the_job_that_the_leader_has_given_up` and `computation_is_cancelled_with_its_last_caller`. The budget of running sums has no test.
- **Cost:** At 20,000,000 parameters, a node adds one set of other nodes' bodies at a time. The messages between nodes have three new fields and one new error.
