# One node could fill an adder's memory with ranges

- **Found by:** a review of the [checked folds](../checked-folds.md), by a model. It was not run.
- **How it showed:** A hostile node could make an adder or a reducer hold one result for each of its requests, up to 65,536 per connection.
- **Cause:** The caches had a limit in bytes, but requests had none. A response stayed in HTTP/2's queue while its caller kept the window closed, a reducer held the other shares while one never arrived, and a request that waited for a thread retained a whole sum of other nodes' bodies.
- **Fix:** Each caller has 256 MiB at an adder, and as much at a reducer. A request reserves its ranges before any work, and keeps them until its response has left the queue. It retains only its own range of a whole sum. One budget for all callers would let a hostile one stop every fold.
- **Tests:** `peer_without_room_waits_for_its_own_responses_and_delays_no_other`, and `guard_of_a_download_is_kept_until_a_node_has_opened_its_window_for_the_last_chunk`. No test sends such requests to a running adder.
- **Cost:** One copy of each range that includes other nodes' bodies. A hostile coordinator can use a reducer's budget at the adders of its site while their sources are slow. The bytes of the requests themselves are limited only per message and by 8,192 requests per caller.
