# A salvage hid the damage of an order record, and dropped a revocation

- **Found by:** a model tester, on real processes.
- **How it showed:** With a lagging archive and one `order-record` with a zeroed sector or a cut end, the salvage exited with 0, and its roster had a revoked bank.
- **Cause:** It stopped at the first entry that did not decode, and ignored the header's hash once it had any order.
- **Fix:** In a damaged file it decodes an order wherever the cluster's id occurs. Such a file confirms the end of no log, and is a gap unless an intact record has as many orders.
- **Test:** `salvage_reads_on_in_a_damaged_order_record_and_reports_it`.
- **Limit:** An intact record that is older than the lost end of a damaged one can hide that end.
