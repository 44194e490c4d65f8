# Python aborted at its exit while a daemon thread was in `submit`

**Found by:** a model tester, in one of four exits.

**Cause:** A finalizing interpreter ends a daemon thread with `pthread_exit` when it next takes the GIL. PyO3 handles that where Rust takes the GIL, but not inside Python code that Rust has called, which was the logging of warnings.

**Wrong guess:** that any daemon thread in `submit` does it. 28 exits with four such threads passed. With a slow logging filter and a slow destructor, 2 of 6 crashed.

**Fix:** An `atexit` function waits for the threads that log, for 5 s at most, and stops others from starting. `submit` no longer creates a `Path` from Rust, which also ran Python code.

**Test:** `test_a_daemon_thread_that_logs_in_submit_does_not_abort_the_exit`.
