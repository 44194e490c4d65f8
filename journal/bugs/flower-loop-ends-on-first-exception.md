# One exception ended a Flower client with a local tensor

**Found by:** a model tester.

**Symptom:** `run_client` raised if the client failed in its first round.

**Cause:** A failure of `get_parameters` was final.

**Fix:** It is logged, and the next round asks again.

**Test:** `test_a_failure_of_get_parameters_costs_only_its_round`.

**Cost:** None.
