# A leader ignores a SIGTERM during an eviction

Found by a model tester, in 2 of 3 runs on real processes, and **open**. The leader runs on until a second SIGTERM.

**Cause,** by reading. The coordinator awaits `hand_over` while `restart_process` still runs, whose `exec` discards the shutdown.

No fix was tried, and there is no test.
