# With six coordinators, a slow site stayed in the ring

- **Found by:** a tester (a model), with `workloads/slow_nodes/site_of_six.toml`.
- **How it showed:** One of three sites slowed to 10 Mbit/s, and held the round for 71 s to over 160 s, where its death costs 0.3 s.
- **Cause:** Six coordinators keep three copies, and degraded nodes were ejected only if three sites remained. The slow site's two coordinators were also late for all sites, so they named nobody and counted as timely, and no fold was overdue.
- **Fix:** Degraded nodes are ejected if two sites remain, which is what a body needs. A coordinator that is late for several sites counts as late.
- **Tests:** `slow_site_of_three_is_ejected_although_a_body_has_three_copies`, and the last case of `late_fold_is_overdue_only_if_one_site_delays_it_or_nothing_arrives_for_long`.
- **Cost:** While a site is slow, the three copies of a body are at two sites, as they are while it is down.
