# A bank that started at an evicted coordinator stayed there

- **Found by:** a model's review of the eviction.
- **Cause:** A session first asked a second coordinator after one to two minutes, so each new process missed the rounds of that time.
- **Fix:** It asks in the background as soon as it first waits for a round, or after its first poll for a certificate that ends without one. Asking before the first answer was rejected: the two answers race, and the session would change its coordinator by chance.
- **Limit:** The bank may still train for the one stale round that it was shown.
- **Second fix:** The check asked one coordinator, and after a failure the next only a minute later. It now asks them in turn until one gives a valid answer that is not stale (`failover::a_new_session_asks_a_third_coordinator_if_the_second_is_down`).
- **Test:** `failover::a_new_session_asks_a_second_coordinator_at_once`. Its first version polled without a pause, and so also passed if the cross-check failed.
- **Cost:** One handshake per session comes at its start instead of a minute later.
