# Two queries at once opened a round without a query

**Found by:** a model tester.

**Symptom:** All queries of the task then waited for two durations. A `QueryTask` that was opened before its task existed failed for good once another command had created it.

**Cause:** `Attach` and `Resume` had no condition, and the task was read once.

**Fix:** [One conditional order](../query-orders.md), and a command that reads the task again when it loses.

**Cost:** a new operation in the operators' chain. The log shows each lost attempt as a refused order.

**Test:** `test_concurrent_queries_take_one_round_each` in `python/tests/test_query_rounds.py`; `one_of_several_orders_opens_a_round` in `crates/proofgate-core/tests/scenarios/tasks.rs`.
