# Slow commits restart the body window

Found by a model tester. With commits slower than 1 s, one stalled upload held the round for over 10 minutes.

**Cause.** Every late tick restarted the window, and on slow disks every tick is late.

**Fix.** Only the first late tick after the deadline restarts it. A later one counts for the cap on one tick, so the window stretches with the commits. It still excuses a bank's silence.

**Test.** `outages::slow_commits_do_not_restart_*`. `body_wait::delay_by_the_service_*` had expected the 10 minutes; `silent_bank_gets_the_whole_window_while_every_commit_is_slow` replaces that case.

**Cost.** A second pause of the leader of 1 to 3.2 s takes up to 1 s from the window. Uploads do not pass through the leader's driver, so they go on meanwhile.
