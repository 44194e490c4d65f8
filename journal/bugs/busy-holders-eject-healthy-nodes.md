# Holders on full links ejected healthy nodes, and admitted far too much

Found by the developers, with [the real round on shaped links](../short-links.md), which has the measurements.

**Symptom.** On links of 500 Mbit/s, half of the ingest nodes were out of the ring as slow, and the round had not ended after 120 s. With 300 Mbit/s between sites it took 72 s, and one node held over 100 bodies that it had yet to copy.

| Cause | Fix | Test in `tests/overload` |
|---|---|---|
| A test transfer was discounted by the rate of the end that receives less. That is zero for an ejected node, so every test from a saturated holder confirmed the ejection | A saturated end's rate counts | `slow_test_transfer_blames_the_partner_only_if_the_link_of_the_holder_has_room` |
| The model's delivery filled the holder's own link, which no rate showed | Such a holder judges nobody | The same |
| A node that had just returned received nothing yet, so the first lag ejected it again | Its lag must be four times another partner's | `partner_that_has_just_joined_is_slow_only_if_it_lags_far_more_than_another` |
| A new leader's first view gave every node a rate of zero. By the logs, that ejected a node for 23 s | It inherits the rates | None |
| Admission doubled its limit in each step, by the lag of the best partner, which shows a backlog a second late | The number of whole bodies is bounded | `whole_bodies_keep_the_links_between_sites_busy_and_stay_bounded` |
| Copies returned to the paired site whenever its lag had decayed | A congested holder uses all sites | `holder_whose_uploads_wait_for_lagging_copies_uses_every_site` |

**Cost.** While banks download the whole model, as in a first round, a slow site stays in the ring for longer.
