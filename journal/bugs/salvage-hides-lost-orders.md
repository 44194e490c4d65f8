# A salvage from a cut log lacked orders, and an unsigned export hid its omissions

- **Found by:** a [model's review](../review-of-the-durability-fixes.md).
- **How it showed:** A log that ended exactly after a record gave an old roster, with exit status 0. `operator restore` accepted an unsigned salvage that had reported gaps.
- **Cause:** Such a log equals an older one, and nothing else in a data directory showed an order. The omissions were only in the signed manifest.
- **Fix:** A coordinator copies its order record into its data directory after each order, and a salvage already reads every file of that name. So the orders are recovered, and not only missed. An unsigned index has the omissions itself.
- **Not taken:** A gap whenever no identity directory is given would be reported for every archive and every old volume, and teach operators to pass `--accept-gaps`.
- **Test:** `salvage::lost_log_records_are_reported_and_stop_a_restore`.
- **Cost:** One more file write per order and coordinator, which the order does not wait for.
- **Without a copy,** as in a directory of release 0.4 or `raft/` alone, the latest log is a gap unless a second log ends at the same entry. An archive has no log, so it gets no such gap. The test is `salvage_of_a_log_that_is_cut_between_two_records_reports_its_lost_order`.
