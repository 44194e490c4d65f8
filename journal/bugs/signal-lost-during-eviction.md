# A leader ignored a SIGTERM during an eviction

- **Found by** a model tester, in 2 of 3 runs on real processes. The leader ran on until a second SIGTERM.
- **Cause.** The coordinator awaited `hand_over` while `restart_process` still ran, whose `exec` discarded the shutdown.
- **Rejected.** Cancelling that task once the signal has woken the main task. The `exec` can come between the signal and that wake-up.
- **Fix.** The signal's handler itself sets a flag, which `restart_process` reads just before the `exec`. The eviction's files are durable by then, so the next start goes on with it.
- **Test.** `leader_exits_on_a_signal_during_its_freeze`.
