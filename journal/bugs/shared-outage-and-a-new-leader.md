# A new leader did not await a shared outage

Found when a fault test failed under load. With `silence_timeout` set, seven uploads fell silent together, the leader resigned, and all seven banks were refused as `body_missing`. The default, which waits for the whole body window, is not affected.

**Cause**, by reading. A shared outage is known only in the leader's memory, and a leader detects only those of the last 3 s.

**Fix.** After an election or another outage, the leader counts the banks whose missing bodies send nothing for 1 s. If they are at least three, the silence of each does not count until it is back, and its window then starts again.

**Tests.** `bank_networks::shared_outage_is_awaited_after_a_change_of_the_leader`, `new_leader_awaits_the_silent_uploads_of_three_banks_for_the_whole_window`.

**Cost.** A round with an election and three dead uploads waits for the whole body window, as it does without `silence_timeout`.
