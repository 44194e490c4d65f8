# The order records of many tasks filled every identity volume

- **Found by:** a model tester, with real processes.
- **How it showed:** With 136 tasks and 8 MB of attachments, the identity volumes of 1 GiB filled on all coordinators at once. No round opened, and no order succeeded.
- **Cause:** Each task's signer had a file with the whole chain of orders, and wrote it again at every order.
- **Fix:** [One record for all tasks](../one-chain-of-orders.md#the-order-record), which is appended to.
- **Tests:** `orders_are_stored_and_sent_in_an_eviction_once_for_all_tasks`, `order_records_of_version_5_are_merged_into_one_file`, and those of `order_log` and `order_file_v1`.
- **Cost:** Format version 2 of `order-record`.
