# A Flower app with `secaggplus_mod` skipped every round

**Found by:** a model tester.

**Cause:** The mod expects the stages of Flower's own server, and raised `KeyError`. That counted as a failure of one round. The clipping mods of central differential privacy failed in the same way.

**Fix:** Secure aggregation is left out of the chain, because the masks do its job. A clipping mod without `clipping_norm` raises before the first round. Leaving it out too would drop a privacy guarantee silently, as this service adds no noise.

**Tests:** `test_the_secure_aggregation_of_flower_is_replaced` and `test_a_mod_that_needs_the_noise_of_a_server_is_named`.
