# A replaced coordinator stayed suspended for good

- **Found by:** a model tester, on real processes.
- **How it showed:** A coordinator that was replaced while an eviction waited for an absent member never exited, and kept the alarm `suspended`.
- **Cause:** The eviction froze it, and then started again without it. Only a coordinator with a running log asked whether it was revoked.
- **Fix:** A suspended one asks too, and exits once two members deny it.
- **Test:** `suspended_coordinator_exits_once_it_is_replaced`.
