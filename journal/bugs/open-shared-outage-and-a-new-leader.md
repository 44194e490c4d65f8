# A new leader does not await a shared outage

Found when a fault test failed under load. With `silence_timeout` set, seven uploads fell silent together, the leader resigned, and all seven banks were refused as `body_missing`. The default, which waits for the whole body window, is not affected.

**Cause**, by reading. A shared outage is known only in the leader's memory, and a leader detects only those of the last 3 s.

**Open.** No fix was tried yet.

**Test.** `bank_networks::known_issue_shared_outage_is_awaited_after_a_change_of_the_leader`. With the leader left running, the banks get receipts.
