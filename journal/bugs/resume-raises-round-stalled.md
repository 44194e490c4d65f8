# `resume` could raise `round_stalled` in a healthy cluster

- **Found by:** a model tester, unprovoked, at the first `resume` of a cluster with distant sites.
- **Cause:** The timeout of 10 s also ran during a pause. When it expired, the leader reported what the round lacked at that instant, even if it had been created 0.1 s before.
- **Fix:** The alarm needs the same missing condition for 10 s.
- **Test:** `value_is_constant_only_from_its_latest_change` covers the wait, and the tester's script the alarm.
